// The site's part in `neap readmit`: see membership/quarantine.h.
#pragma once

#include <list>

#include "client/client_protocol.h"
#include "membership/membership.h"

namespace neap {

class ReadmissionService {
 public:
  using ReplyHandler = absl::AnyInvocable<void(client_protocol::Reply)>;

  explicit ReadmissionService(Membership& membership);

  /// Replies once a current view has no wrong results for `address`, and never inside this call.
  void handle_request(client_protocol::ReadmitSite request, ReplyHandler on_reply);

 private:
  struct Readmission {
    Address address;
    ReplyHandler on_reply;
  };

  /// Returns whether it has replied.
  bool advance_readmission(Readmission& readmission);
  void advance_readmissions();

  Membership& membership_;
  std::list<Readmission> readmissions_;
};

}  // namespace neap
