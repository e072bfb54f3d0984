#include "leader/planning/base_doubts.h"

#include "protocol/segment_names.h"

namespace prefixsort {

void BaseDoubts::advance() {
  if (!job_.base || !job_.asks_for_doubts()) return;
  const World& world = job_.world;
  answers_.resize(world.nodes.size());
  is_settled_ = true;
  const bool has_news = checks_.take_news();
  for (NodeId node = 0; node < answers_.size(); ++node) {
    NodeView view = world.nodes[node];
    view.drained &= !job_.base->counts_leaving_holders;
    if (!view.keeps()) continue;
    Answer& answer = answers_[node];
    if (answer.world_version == 0 || answer.world_version < view.admitted_version) {
      is_settled_ = false;
      if (!answer.is_awaited && answer.rest_until_ms <= world.now_ms) ask(node);
    }
    // One that fails is set aside, and the base is then repaired.
    if (std::exchange(answer.is_new, false) || has_news)
      std::erase_if(answer.doubts, [&](const pb::FileName& name) {
        return std::ranges::count(job_.context.files.holders(name), node) == 0 || checks_.require(node, name);
      });
    is_settled_ &= answer.doubts.empty();
  }
  checks_.start(job_.commands, Counter::kReplication);
}

void BaseDoubts::ask(NodeId node) {
  constexpr int64_t kPauseMs = 1000;
  answers_[node].is_awaited = true;
  pb::Request request;
  request.mutable_list_doubts();
  const auto take = [this, node, began = job_.world.version](const Reply& reply) {
    Answer& answer = answers_[node] = {.rest_until_ms = reply.error ? job_.now_ms() + kPauseMs : 0};
    if (reply.error || !job_.base) return;
    answer.world_version = began;
    answer.is_new = true;
    answer.doubts = unpack_names(parse<pb::SegmentNames>(reply.body));
    std::erase_if(answer.doubts,
                  [&](const pb::FileName& name) { return !job_.base->version.files.contains(name.job()); });
  };
  job_.context.calls.call_with_retry(node, request, {job_.record.id(), Counter::kReplication},
                                     job_.until_verdict.bind(take));
}

}  // namespace prefixsort
