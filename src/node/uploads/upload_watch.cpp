#include "node/uploads/upload_watch.h"

#include "node/uploads/file_service.h"

namespace prefixsort {
namespace {

// A node may be slow for long, so it is asked whether it lives. A client cannot be asked.
constexpr int64_t kProbeAfterMs = 5'000;
constexpr int64_t kNodeIdleLimitMs = 600'000;
constexpr int64_t kClientIdleLimitMs = 30'000;
constexpr int64_t kCopyGapLimitMs = 20'000;  // between the layers of one segment

}  // namespace

void UploadWatch::note_page(uint64_t upload, const Incoming& call) {
  const std::lock_guard lock(mutex_);
  uploads_[upload] = {call.from, call.charge, call.connection, steady_ms(), steady_ms()};
  if (call.charge.counter != Counter::kLoad) copied_ms_ = steady_ms();
}

void UploadWatch::forget(uint64_t upload) {
  const std::lock_guard lock(mutex_);
  uploads_.erase(upload);
}

bool UploadWatch::is_orphan(const Upload& upload) const {
  const NodeId sender = upload.sender.node;
  return upload.probe_failed || (sender != node_.self.node && upload.connection.expired()) ||
         steady_ms() - upload.page_ms > (sender == kNoNode ? kClientIdleLimitMs : kNodeIdleLimitMs);
}

void UploadWatch::probe(uint64_t id, Upload& upload) {
  upload.probe_ms = steady_ms();
  const CallOptions options{upload.charge, silence_limit_ms(node_.cluster.get()->nodes.size()),
                            Lane::kControl};
  node_.network.call(upload.sender.node, find_leader_request().SerializeAsString(), options,
                     [this, id, page_ms = upload.page_ms](const Reply& reply) {
                       const std::lock_guard lock(mutex_);
                       const auto found = uploads_.find(id);
                       if (found == uploads_.end() || found->second.page_ms != page_ms) return;
                       found->second.probe_failed = reply.error || reply.from != found->second.sender;
                     });
}

void UploadWatch::sweep() {
  std::vector<uint64_t> orphans;
  std::unique_lock lock(mutex_);
  for (auto& [id, upload] : uploads_) {
    if (is_orphan(upload) || node_.abandoned_uploads.contains(id)) {
      orphans.push_back(id);
    } else if (upload.sender.node != kNoNode && steady_ms() - upload.probe_ms > kProbeAfterMs) {
      probe(id, upload);
    }
  }
  for (const uint64_t id : orphans) uploads_.erase(id);
  const bool copies_have_ended = steady_ms() - copied_ms_ > kCopyGapLimitMs;
  lock.unlock();
  for (const uint64_t id : orphans) drop_upload(node_, id);
  if (copies_have_ended) node_.store.delete_bare_layers(kCopyGapLimitMs);
}

}  // namespace prefixsort
