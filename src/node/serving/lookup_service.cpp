#include "node/serving/lookup_service.h"

#include "net/short_queues.h"
#include "protocol/rpc.h"
#include "protocol/segment_names.h"

namespace prefixsort {

HostNode LookupService::host() {
  return {node_.self.node,
          std::bind_front(&Catalog::is_current, &catalog_),
          std::bind_front(&OpenSegments::read_cached, &segments_),
          [this] { return node_.tasks.count() > 0; },
          node_.limits.view_bytes,
          &node_.buffers.free_bytes};
}

bool LookupService::route(const std::shared_ptr<Incoming>& call,
                          const std::shared_ptr<const pb::Request>& request) {
  if (request->has_read_blocks()) {
    read(call, request);
  } else if (request->has_list_segments()) {
    std::vector<pb::FileName> names = node_.store.names();
    std::erase_if(names, [](const pb::FileName& name) { return name.kind() != pb::KIND_SEGMENT; });
    call->answer(pack_names(names).SerializeAsString());
  } else if (request->for_stand_in()) {
    if (leader_() == node_.self.node) fail(Fault::kStale, "a leader has no memory to stand in for itself");
    stand_in_.serve(request, call);
  } else if (request->open_group().has_checksum()) {
    pass_group_on(call, *request);
  } else {
    return false;
  }
  return true;
}

// Each step is slower than the one before. Only the last may take much memory, and it has few threads.
void LookupService::read(const std::shared_ptr<Incoming>& call,
                         const std::shared_ptr<const pb::Request>& request) {
  const auto read_any = [=, this] {
    pb::ReadBlocks read = request->read_blocks();
    if (call->from.node == kNoNode)
      read.set_max_bytes(std::min(read.max_bytes(), node_.reply_room.page_bytes()));
    answer_or_refuse(*call, [&] { return segments_.read(read); }, node_.name + ": ");
  };
  if (!request->read_blocks().has_key()) return reads_.post(read_any);
  ShortQueues::note_lookup();
  if (auto page = segments_.read_cached(request->read_blocks())) return call->answer(*std::move(page));
  lookups_.post([=, this] {
    auto page = segments_.read_small(request->read_blocks());
    page ? call->answer(*std::move(page)) : reads_.post(read_any, Workers::Urgency::kUrgent);
  });
}

void LookupService::pass_group_on(const std::shared_ptr<Incoming>& call, pb::Request request) {
  const uint64_t checksum = request.open_group().checksum();
  const NodeId leader = leader_();
  if (leader == kNoNode) fail(Fault::kStale, "there is no leader");
  std::unique_lock lock(mutex_);
  Group& group = groups_[checksum];
  if (group.answer) return call->answer(*group.answer);
  group.waiting.push_back(call);
  if (group.waiting.size() > 1) return;
  lock.unlock();
  request.mutable_open_group()->clear_checksum();
  const CallOptions options{{}, silence_limit_ms(kKeeperPace), Lane::kControl};
  node_.network.call(leader, request.SerializeAsString(), options, [=, this](const Reply& reply) {
    const std::lock_guard answering(mutex_);
    for (const auto& waiting : std::exchange(groups_[checksum].waiting, {})) waiting->pass_on(reply);
    groups_[checksum].answer = reply.body;
    if (reply.error) groups_.erase(checksum);
  });
}

void LookupService::sweep() {
  constexpr int64_t kKeptMs = 2'000;
  stand_in_.sweep();
  std::unique_lock lock(mutex_);
  std::erase_if(groups_, [](const auto& entry) {
    return entry.second.answer && steady_ms() - entry.second.asked_ms > kKeptMs;
  });
  lock.unlock();
  segments_.sweep();
}

}  // namespace prefixsort
