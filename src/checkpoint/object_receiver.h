#pragma once

#include "checkpoint/object_download.h"
#include "checkpoint/program_files.h"

namespace neap::checkpoint {

/// A holder's side of an ObjectUpload: writes the blocks that the disk lacks, and fetches only those that are not in
/// `local_blocks` or among a donor's files either.
class ObjectReceiver final : public ObjectDownload {
 public:
  /// Returns the files of another program that has an object with the same sharing key, or null.
  using DonorFinder = std::function<ProgramFiles*()>;

  /// `on_end` must destroy the receiver.
  ObjectReceiver(SiteContext& context, const Uid& program, ProgramFiles& files, SiteId sender,
                 const StoreRequest& request, BlockMap local_blocks, DonorFinder find_donor, Callback on_end);

  /// Answers a repetition of the request. The receiver ends if these stop, unless it can finish a handover alone.
  void report_progress(const StoreRequest& request);
  /// Returns whether a late checkpoint waits for the object's blocks to arrive.
  bool is_late() const { return move_pause_ != nullptr; }
  bool serve_block(SiteId requester, const BlockRequest& request) override;

 private:
  bool is_block_needed(const BlockId& block) override { return !files_.has_block(block); }
  bool has_local_block(const BlockId& block) const override { return local_blocks_.contains(block); }
  std::optional<Buffer> take_local_block(const BlockId& block) override;
  bool read_local_block(const BlockId& block, FileStore::ReadHandler on_read) override;
  void handle_block(const BlockId& block, const Buffer& contents) override;
  void handle_end(bool is_complete) override;
  /// Returns a handler that does nothing once the receiver is destroyed.
  FileStore::WriteHandler make_write_handler(Callback on_synced);
  void start_expiry_timer();
  void send_reply(StoreReply::State state) const;
  void end_request(StoreReply::State state);

  ProgramFiles& files_;
  /// Its weak pointers expire with the receiver.
  std::shared_ptr<ProgramFiles::BlockLease> lease_;
  SiteId sender_;
  StoreRequest request_;
  BlockMap local_blocks_;
  DonorFinder find_donor_;
  Callback on_end_;
  TimePoint start_time_ = get_platform().loop.get_time();
  std::vector<SiteId> shared_peers_;
  MovePause move_pause_;
  Timer expiry_timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
