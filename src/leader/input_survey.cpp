#include "leader/input_survey.h"

#include "base/clock.h"
#include "protocol/names.h"

namespace prefixsort {

InputSurvey::InputSurvey(LeaderContext& context, const pb::JobRecord& record)
    : context_(context),
      record_(record),
      input_(context.records.get<pb::JobInput>("input", record.id()).value_or(pb::JobInput())) {
  for (const uint64_t node : to_ids(record.local_nodes())) unlisted_[static_cast<NodeId>(node)];
  for (const pb::FileListing& listing : input_.listings()) unlisted_.erase(listing.node());
  if (record.spec().input_kind() != pb::INPUT_SHARED || !input_.listings().empty()) return;
  for (NodeId node = 0; node < record.nodes(); ++node) unlisted_[node];
}

std::vector<NodeId> InputSurvey::listers(int64_t now_ms) const {
  const World& world = context_.registry.world();
  std::vector<NodeId> nodes;
  for (const auto& [node, lister] : unlisted_) {
    if (lister.due_ms <= now_ms && (local() ? world.up(node) : world.keeps(node))) nodes.push_back(node);
  }
  if (local() || nodes.empty()) return nodes;
  return {std::ranges::count(nodes, context_.host.self) > 0 ? context_.host.self : nodes.front()};
}

// Listings come in rounds, so that a large cluster makes one write to the catalogue and not a thousand.
bool InputSurvey::advance(int64_t now_ms, const Hooks& hooks) {
  if (open_calls_ > 0 || !failure_.empty()) return false;
  if (!listed_.empty()) {
    store();
    return failure_.empty();
  }
  for (const NodeId node : listers(now_ms)) ask(node, hooks);
  return false;
}

void InputSurvey::ask(NodeId node, const Hooks& hooks) {
  constexpr uint64_t kReplyBytes = 1500;
  pb::Request request;
  pb::ListInput& list = *request.mutable_list_input();
  for (const std::string& pattern : inputs_of(record_.spec())) list.add_patterns(pattern);
  list.set_local(local());
  Lister& lister = unlisted_.at(node);
  if (lister.calls > 0 && !hooks.pay(request.ByteSizeLong() + kReplyBytes)) return;
  ++lister.calls;
  ++open_calls_;
  context_.registry.call(node, request, {record_.id(), Counter::kSort}, 0,
                         [this, node, answered = hooks.answered](const Reply& reply) {
                           take(node, reply);
                           answered();
                         });
}

void InputSurvey::take(NodeId node, const Reply& reply) {
  constexpr int64_t kRestMs = 250;
  --open_calls_;
  if (!reply.error) {
    listed_[node] = parse<pb::ListedInput>(reply.body);
  } else if (reply.error->fault() == Fault::kUnreachable) {
    Lister& lister = unlisted_.at(node);
    lister.due_ms = steady_ms() + (kRestMs << std::min(lister.calls, 4U));
  } else {
    failure_ = reply.error->what();
  }
}

void InputSurvey::store() {
  std::vector<std::string> unmatched;
  std::string pattern;
  for (const auto& [node, listed] : std::exchange(listed_, {})) {
    *input_.add_listings() = listed.listing();
    unlisted_.erase(node);
    if (listed.unmatched().empty()) continue;
    if (pattern.empty()) pattern = listed.unmatched();
    unmatched.push_back(context_.registry.world().nodes.at(node).name);
  }
  if (!local()) unlisted_.clear();
  if (!unmatched.empty()) {
    failure_ = local()
                   ? describe_unmatched(pattern, unmatched)
                   : fmt::format("no file matches {}; check the pattern and the nodes' input roots", pattern);
    return;
  }
  std::sort(input_.mutable_listings()->begin(), input_.mutable_listings()->end(),
            [](const pb::FileListing& a, const pb::FileListing& b) { return a.node() < b.node(); });
  context_.records.write(Records::Change().put_packed("input", record_.id(), input_),
                         {record_.id(), Counter::kSort});
}

}  // namespace prefixsort
