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
          &node_.buffers.free_bytes,
          &witnesses_};
}

bool LookupService::route(const std::shared_ptr<Incoming>& call,
                          const std::shared_ptr<const pb::Request>& request) {
  if (request->has_read_blocks()) {
    read(call, request);
  } else if (request->has_list_segments()) {
    std::vector<pb::FileName> names = node_.store.names();
    std::erase_if(names, [](const pb::FileName& name) {
      return name.kind() != pb::KIND_SEGMENT && name.kind() != pb::KIND_RECOVERY;
    });
    for (pb::FileName& name : names)
      if (name.kind() == pb::KIND_RECOVERY) name.clear_serial();
    call->answer(pack_names(names).SerializeAsString());
  } else if (request->has_list_recovery_files()) {
    const pb::FileName& segment = request->list_recovery_files();
    pb::Inventory listed;
    for (const pb::FileName& name : node_.store.names(segment.job(), pb::KIND_RECOVERY, segment.id()))
      *listed.add_added() = node_.store.info(name);
    call->answer(listed.SerializeAsString());
  } else if (request->for_stand_in() && request->has_close_table()) {
    pb::Request closing;
    closing.set_close_table(request->close_table());
    if (const NodeId leader = leader_(); leader != kNoNode)
      node_.network.call(leader, closing.SerializeAsString(), {{}, kPinMs, Lane::kControl},
                         [](const Reply&) {});
    call->answer({});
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
    answer_or_refuse(*call, [&] { return with_clock(segments_.read(read), read); }, node_.name + ": ");
  };
  if (!request->read_blocks().has_key()) return reads_.post(read_any);
  ShortQueues::note_lookup();
  if (auto page = segments_.read_cached(request->read_blocks()))
    return call->answer(with_clock(*std::move(page), request->read_blocks()));
  lookups_.post([=, this] {
    auto page = segments_.read_small(request->read_blocks());
    page ? call->answer(with_clock(*std::move(page), request->read_blocks()))
         : reads_.post(read_any, Workers::Urgency::kUrgent);
  });
}

std::string LookupService::with_clock(std::string page, const pb::ReadBlocks& read) const {
  if (read.wants_clock()) page += read_clock(node_.self.incarnation);
  return page;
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
  const auto cluster = node_.cluster.get();
  if (leader_() == node_.self.node || std::ranges::count(cluster->keepers, node_.self.node) > 0)
    witnesses_.keep_ready(*cluster, node_.network);
  std::unique_lock lock(mutex_);
  std::erase_if(groups_, [](const auto& entry) {
    return entry.second.answer && steady_ms() - entry.second.asked_ms > kKeptMs;
  });
  lock.unlock();
  segments_.sweep();
}

}  // namespace prefixsort
