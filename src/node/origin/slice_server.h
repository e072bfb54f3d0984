#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "exchange/origin/origin_slice.h"
#include "node/context.h"

namespace prefixsort {

// Serves owners' pulls from this node's sources. A session keeps its latest reply on a spill buffer, to give
// it again if the connection fails. Thread-safe.
class SliceServer {
 public:
  explicit SliceServer(NodeContext& node) : node_(node) {}

  // Of each reply that is not stored packed. Only a job that asks for it sends keys unpacked.
  std::function<Codec(const Packing&)> choose_codec = [this](const Packing& packing) {
    return packing.fast_network && !node_.puller.links_are_busy() ? Codec::kNone : Codec::kSmall;
  };

  // Returns true if a slice of the call is still being sorted. `resume` is then called once it may be ready.
  bool defer(const pb::SliceCall& call, uint64_t job, const std::function<void()>& resume);
  pb::SliceReplies answer(const pb::SliceCall& call, Charge charge, Peer owner);
  pb::SliceReply answer(const pb::SliceRequest& request, uint64_t job, Peer owner);
  // The leader has written these owners off, so nothing pays for more of their sorting.
  void fence(uint64_t job, Ids owners);
  // The ranges whose slices one of these owners was the last to ask for.
  Ids ranges_served(uint64_t job, const Ids& owners);
  void close_job(uint64_t job);
  // Closes sessions that their owners must have given up, and files that may have been deleted.
  void close_idle();

 private:
  using Name = std::pair<Peer, uint64_t>;  // the owner, and its number for the session
  struct Session {
    Session(uint64_t its_job, SpillBudget& budget) : job(its_job), scratch(budget) {}

    const uint64_t job;
    std::atomic<int64_t> used_ms = steady_ms();
    std::mutex mutex;
    std::shared_ptr<const SourceRuns> runs;  // which the slice may read again
    std::optional<pb::FileName> file;        // likewise, if it was found by its table
    std::optional<OriginSlice> slice;
    uint32_t turns = 0;
    pb::SliceReply reply;  // the latest, without its packet
    Scratch scratch;
    SpillBuffer packet{scratch};
  };

  std::shared_ptr<Session> find(const Name& name, const pb::SliceRequest& request, uint64_t job);
  pb::SliceReply take_turn(Session& session, const pb::SliceRequest& request, bool local);
  pb::SliceReply open(Session& session, const pb::SliceRequest& request, bool local);
  PackedSource table_for(uint64_t job, const pb::SliceRequest& request);
  std::shared_ptr<const SourceRuns> runs_of(const pb::FileName& source);

  NodeContext& node_;
  std::mutex mutex_;
  std::map<Name, std::shared_ptr<Session>> sessions_;
  std::map<uint64_t, std::vector<NodeId>> owners_;  // by job and range
  std::map<uint64_t, Ids> fenced_;                  // by job
  std::map<FileKey, std::shared_ptr<const SourceRuns>> open_runs_;
  decltype(open_runs_) idle_runs_;  // not used since the last `close_idle`
};

}  // namespace prefixsort
