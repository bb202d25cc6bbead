#include "task/snapshot_bodies.h"

#include "base/codec.h"

namespace neap {

void SnapshotBodies::omit_repeated_body(ItemSnapshot& snapshot) {
  if (snapshot.body.size() < kMinAttachmentBytes) {
    return;
  }
  Buffer& known = bodies_[{snapshot.access.item, snapshot.body_offset}];
  if (known.data() == snapshot.body.data() && known.size() == snapshot.body.size()) {
    snapshot.omitted_tail_bytes += std::exchange(snapshot.body, {}).size();
  } else {
    known = snapshot.body;
  }
}

void SnapshotBodies::restore_body(ItemSnapshot& snapshot) {
  const std::pair key(snapshot.access.item, snapshot.body_offset);
  if (snapshot.body.size() >= kMinAttachmentBytes) {
    bodies_[key] = snapshot.body;
  } else if (snapshot.body.empty() && snapshot.omitted_tail_bytes > 0) {
    snapshot.body = bodies_.at(key);
    snapshot.omitted_tail_bytes -= snapshot.body.size();
  }
}

}  // namespace neap
