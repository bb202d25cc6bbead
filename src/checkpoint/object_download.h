#pragma once

#include <deque>

#include "checkpoint/object_blocks.h"
#include "checkpoint/transfer.h"
#include "platform/file_store.h"

namespace neap::checkpoint {

/// Fetches the root of an object and then its other blocks, a window at a time, and verifies them. It asks one holder
/// until that one is silent, dead or lacks a block.
class ObjectDownload : public Transfer {
 public:
  ObjectDownload(SiteContext& context, const Uid& program, StoredObject object);

  void handle_payload(SiteId sender, const Payload& payload) override;

 protected:
  /// Returns whether to ask all other live sites for a block that no holder can send.
  virtual bool may_have_moved() const { return false; }
  virtual bool is_block_needed(const BlockId& /*block*/) { return true; }
  virtual bool has_local_block(const BlockId& /*block*/) const { return false; }
  virtual std::optional<Buffer> take_local_block(const BlockId& /*block*/) { return std::nullopt; }
  /// Returns whether the local disk has the block under another name, and is reading it.
  virtual bool read_local_block(const BlockId& /*block*/, FileStore::ReadHandler /*on_read*/) { return false; }
  /// The block stays in the window until finish_block() is called, which may be inside this call.
  virtual void handle_block(const BlockId& block, const Buffer& contents) = 0;
  /// Called once. It may destroy the download. `is_complete` is false if no holder has some block.
  virtual void handle_end(bool is_complete) = 0;

  void set_transfer_class(TransferClass transfer_class) { transfer_class_ = transfer_class; }
  /// Each of `peers`, which may include this site, starts with its own share of the blocks of `source`. From then on,
  /// a request goes to the site with the fewest unanswered ones, and rather to a peer.
  void share_download(std::vector<SiteId> peers, SiteId source);
  void finish_block(const BlockId& block);
  void end_download(bool is_complete);
  const BlockId& get_root() const { return object_.root; }
  const ObjectIndex& get_index() const { return index_; }
  /// Returns whether every block of the window has yet to arrive.
  bool is_waiting_for_source() const;
  /// Returns whether some block has yet to arrive from a holder. Those are fetched before the local ones.
  bool needs_source() const;

 private:
  struct Request {
    std::set<SiteId> lacking_sites;
    SiteId source = kNoSite;
    BlockRequester::RequestHandle handle;
  };

  void defer_local_blocks();
  void fill_window();
  void fetch_block(const BlockId& block);
  void request_block(const BlockId& block);
  /// Returns a live site that is not among the holders, or kNoSite.
  SiteId find_unasked_site() const;
  void accept_block(const BlockId& block, const Buffer& contents);
  void start_timeout(Duration timeout);

  StoredObject object_;  ///< Its first holder is the preferred one.
  TransferClass transfer_class_ = TransferClass::kAwaited;
  ObjectIndex index_;
  std::deque<BlockId> waiting_blocks_;
  std::map<BlockId, Request> requests_;  ///< The unanswered ones.
  uint64_t window_bytes_ = 0;
  bool is_shared_ = false;
  bool has_ended_ = false;
  Timer step_timer_{get_platform().loop};
  Timer timeout_timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
