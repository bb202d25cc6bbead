// Refuses one of two running processes that have the same site id (a copied data directory) or advertised address.
// Each of three checks proves that both run; silence alone never refuses a process.
//
// 1. Before it is admitted, a process sends an IdentityQuery to each live entry of its view that its admission would
//    displace, and postpones its join. While the join is slow, it also queries its own address. A process that answers
//    with a conflict refuses the new one, which has then changed nothing. A process whose disk predates the listed
//    one, and that has another address, is likely a clone: it waits until that address answers or refuses.
// 2. That misses a process that is paused or cut off. So a process is also refused by a view that admits a later one of
//    its site, or in which an earlier one at its address is live again after a refutation.
// 3. If two machines each resolve one name to themselves, they keep replacing each other's connections, and may get no
//    view. A third site that receives from one, then the other, then the first again, refuses the later to join.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "membership/request_sender.h"

namespace neap {

class ConflictGuard {
 public:
  ConflictGuard(Platform& platform, const ViewReplica& replica, SiteTransport& transport, RequestSender& sender,
                Callback on_conflict);

  void handle_view();
  void handle_query(const Origin& origin, const IdentityQuery& query);
  void finish_query(const Address& address);
  void handle_notice(const Origin& origin, const ConflictNotice& notice);
  void observe_origin(const Origin& origin);

  /// Why this process is refused and what the operator should do, or an empty string.
  const std::string& get_conflict() const { return conflict_; }
  /// Returns the address of the listed process of this site, while this clone waits for it, or an empty address.
  const Address& get_awaited_original() const { return awaited_original_; }

 private:
  /// The last two processes that sent directly from one address.
  struct AddressUse {
    ProcessId current;
    ProcessId previous;
  };

  void update_awaited_original();
  void handle_query_timeout();
  void send_query(const Address& address);
  void schedule_local_query();
  void send_notice(const Origin& origin, SiteId other_site, const Address& other_address);
  void refuse_local_process(SiteId other_site, const Address& other_address);

  Platform& platform_;
  const ViewReplica& replica_;
  SiteTransport& transport_;
  RequestSender& sender_;
  Callback on_conflict_;

  std::set<ProcessId> queried_processes_;
  std::set<Address> awaited_addresses_;
  Address awaited_original_;
  ProcessId checked_original_;
  std::string conflict_;
  absl::flat_hash_map<Address, AddressUse> address_uses_;
  Timer query_timer_;
  Timer local_query_timer_{platform_.loop};
};

}  // namespace neap
