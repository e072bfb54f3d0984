#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "exchange/origin_slice.h"
#include "node/context.h"

namespace prefixsort {

// Serves owners' pulls from this node's sources. Thread-safe.
class SliceServer {
 public:
  explicit SliceServer(NodeContext& node) : node_(node), last_session_(random_id() % kSessionNumbers) {}

  pb::SliceReply answer(const pb::SliceRequest& request, uint64_t job, Peer owner);
  void close_job(uint64_t job);
  // Closes sessions that their owners must have given up, and files that may have been deleted.
  void close_idle();

 private:
  static constexpr uint32_t kSessionNumbers = (1 << 21) - 1;  // three bytes on the wire
  struct Session {
    uint64_t job;
    Peer owner;
    bool adapts;  // its codec to the cores that are free
    OriginSlice slice;
    std::atomic<int64_t> used_ms = steady_ms();
    std::mutex mutex;
  };
  pb::SliceReply open(const pb::SliceRequest& request, uint64_t job, Peer owner);

  std::shared_ptr<const SourceRuns> runs_of(const pb::FileName& source);

  void choose_codec(Session& session);

  NodeContext& node_;
  std::mutex mutex_;
  std::map<uint32_t, std::shared_ptr<Session>> sessions_;
  std::map<FileKey, std::shared_ptr<const SourceRuns>> open_runs_;
  uint32_t last_session_;
};

}  // namespace prefixsort
