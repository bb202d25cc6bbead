// Keeps the objects that make up checkpoints on the disks of the pool. It knows nothing about their contents.
//
// An object is a list of blocks, which are named by their contents (object_blocks.h). Holders pull them:
//
//   StoreRequest   -> StoreReply      Repeated until the holder has synced the object. The holder skips the blocks that
//                                     are on its disk, and takes those that it can from its replica of the shard.
//   BlockRequest   -> BlockReply      From memory or from the disk. Both ends wait for their TransferScheduler.
//   BlockProbe     -> BlockNotQueued  Detects the loss of a request or a reply: see block_requester.h.
//   HolderNotice                      Tells the holders of a checkpoint's object where its other copies are.
//   PartQuery      -> PartReply       Finishes the part of a shard that has moved: see detached_parts.h.
//   RetentionQuery -> RetentionReply  Each holder periodically asks the program's catalog shard what to keep, so a site
//                                     that was away removes its files too.
//   ManifestQuery  -> ManifestReply   Finds a program whose catalog shard is gone. ShardManifestQuery finds all.
#pragma once

#include "checkpoint/detached_parts.h"
#include "checkpoint/file_handover.h"
#include "checkpoint/file_scrubber.h"
#include "checkpoint/manifest_search.h"
#include "checkpoint/object_receiver.h"
#include "checkpoint/object_upload.h"

namespace neap {

class CheckpointStore {
 public:
  /// Cancels its operation when destroyed, which the operation's handler may do. It must not outlive the store.
  using Handle = std::unique_ptr<checkpoint::Transfer>;
  /// `contents` is empty if some block is on no live site, and on no holder that may return.
  using LoadHandler = absl::AnyInvocable<void(std::optional<Message> contents)>;
  using ReplicaScanner = checkpoint::ReplicaScanner;
  using RetentionHandler = std::function<void(SiteId holder, const Uid& program, const std::set<BlockId>& roots)>;

  CheckpointStore(Platform& platform, Membership& membership, Messenger& messenger, ReplicaScanner scan_replica);

  [[nodiscard]] Handle store_object(const Uid& program, const Message& contents, checkpoint::ObjectLabel label,
                                    checkpoint::ReplicaRange replica_range, checkpoint::UploadPolicy policy,
                                    checkpoint::ObjectUpload::Handler on_end);
  /// As store_object(). `upload` owns the transfer.
  void start_upload(checkpoint::PartUpload& upload);
  /// Takes over a part whose shard moves.
  void detach_part(std::unique_ptr<checkpoint::PartUpload> upload) { detached_parts_.add_part(std::move(upload)); }
  [[nodiscard]] Handle recover_part(const Uid& program, SiteId site, checkpoint::PartQuery query,
                                    checkpoint::PartRecovery::Handler on_end);
  /// Waits for absent holders if the live ones lack a block.
  [[nodiscard]] Handle load_object(const Uid& program, const StoredObject& object, LoadHandler on_end);
  [[nodiscard]] Handle find_manifest(const Uid& program, checkpoint::ManifestSearch::Handler on_end);
  [[nodiscard]] Handle find_shard_manifests(ShardId shard, checkpoint::ManifestSearch::Handler on_end);
  [[nodiscard]] Handle remove_program(const Uid& program, std::set<SiteId> holders, Callback on_end);

  /// Returns whether this site has or is receiving an object whose label has `number`.
  bool has_object(uint64_t number) const;

  /// `handler` may answer with send_retention(). It runs only if the local view is as new as the holder's.
  void set_retention_handler(RetentionHandler handler) { retention_handler_ = std::move(handler); }
  void send_retention(SiteId holder, const Uid& program, checkpoint::RetentionReply reply) const {
    context_.send_payload(holder, program, std::move(reply));
  }

  /// A leaving site polls this, and from then on stores no new object. Returns whether it may exit. An object that
  /// another active site has too prolongs the leave by a limited time: see file_handover.h.
  bool poll_handover(bool has_no_replicas);

  /// To be called when a planned move of `shard` is due during an urgent checkpoint. The checkpoints of all programs
  /// together delay a move by at most parameters::max_move_delay.
  bool may_delay_move(ShardId shard);
  /// Returns whether `shard` is being repaired or moved.
  bool is_shard_being_copied(ShardId shard) const;
  /// For an urgent checkpoint whose cut or flush waits for this site's link.
  [[nodiscard]] MovePause pause_moves() { return context_.messenger.pause_moves(TransferDirection::kOutgoing); }

 private:
  /// The program, the sender, and the object's root and number.
  using ReceiverKey = std::tuple<Uid, SiteId, BlockId, uint64_t>;

  checkpoint::ProgramFiles& open_program(const Uid& program);
  void handle_envelope(SiteId sender, const checkpoint::Envelope& envelope);
  void receive_object(SiteId sender, const Uid& program, const checkpoint::StoreRequest& request);
  /// Records `program` for the next object with `sharing_key`, and returns the finder of the previous one.
  checkpoint::ObjectReceiver::DonorFinder exchange_donor(const std::optional<Sha256Digest>& sharing_key,
                                                         const Uid& program);
  void serve_block(SiteId requester, const Uid& program, const checkpoint::BlockRequest& request);
  /// Hands over the lasting objects while the view shows this site as evacuating.
  void poll_evacuation();
  bool is_leaving() const { return handover_ && handover_->is_leaving(); }
  void send_retention_query(const Uid& program);
  void schedule_retention_queries();
  void send_shard_manifests(SiteId receiver, ShardId shard);

  checkpoint::SiteContext context_;
  RetentionHandler retention_handler_;
  std::map<Uid, checkpoint::ProgramFiles> programs_;
  checkpoint::FileScrubber scrubber_{context_.platform, programs_};
  std::map<ReceiverKey, checkpoint::ObjectReceiver> receivers_;
  std::map<Sha256Digest, Uid> donors_;  ///< By sharing key. The programs that have no files are erased lazily.
  Uid last_queried_result_;
  std::map<ShardId, TimePoint> move_due_times_;
  checkpoint::DetachedParts detached_parts_{context_, std::bind_front(&CheckpointStore::start_upload, this)};
  std::optional<checkpoint::FileHandover> handover_;
  TimePoint handover_start_time_;
  TimePoint handover_query_time_ = TimePoint::min();
  Timer evacuation_timer_{context_.platform.loop};
  Timer retention_timer_{context_.platform.loop};
};

}  // namespace neap
