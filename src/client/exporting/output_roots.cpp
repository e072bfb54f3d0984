#include "client/exporting/output_roots.h"

#include <algorithm>

#include "client/exporting/root_survey.h"
#include "export/marks.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

bool sees_root(NodeId /*node*/, const pb::RootView& view) { return view.has_root(); }
bool sees_mark(NodeId /*node*/, const pb::RootView& view) { return view.mark() != 0; }

// A link may even lead a node into another root.
RootSurvey::Filter sees_other_than(const std::string& root) {
  return [root](NodeId, const pb::RootView& view) {
    return view.mark() == 0 && (view.has_root() || view.root() != root);
  };
}

// What one machine alone sees may be its own disk.
size_t least_witnesses(const NodeWork& work) { return std::min<size_t>(2, work.machines()); }

// A few machines may be those that missed a move, and silence is not agreement: while the right server is
// away, only the stale ones answer.
size_t most_machines(const NodeWork& work, size_t left_out) {
  const size_t all = work.machines();
  return std::max(least_witnesses(work), ((all - std::min(all, left_out)) / 2) + 1);
}

// Its identity is 0 if it has no record.
pb::OutputRoot find_record(const pb::OutputRootList& list, const std::string& path) {
  const auto found = std::ranges::find(list.roots(), path, &pb::OutputRoot::path);
  return found == list.roots().end() ? pb::OutputRoot() : *found;
}

pb::Request request_to(pb::RootStep::Action action, const pb::RootStep& step) {
  pb::Request request;
  *request.mutable_root_step() = step;
  request.mutable_root_step()->set_action(action);
  return request;
}

uint64_t change_mark(NodeWork& work, const pb::RootStep& step, pb::RootStep::Action action) {
  return parse<pb::RootView>(work.run_one(request_to(action, step))).mark();
}

std::string advice(const std::string& root) {
  return fmt::format(
      "{}, or run `prefixsort output-root set {} --node NODE` with a node that sees the right one",
      is_s3_url(root) ? "Check the server and each node's AWS_ENDPOINT_URL" : "Check the mounts", root);
}

// A bare mount point lies on a machine's own disk, or on a mount further out. A machine that has a server
// there, which has never been this root, may be the only one that has followed a move.
void rule_out_new_server(const RootSurvey& survey, const ClusterFile& cluster, const pb::OutputRoot& root) {
  uint64_t depth = 1;
  for (const auto& [node, view] : survey.views())
    depth = std::max(depth, view.has_root() ? view.server_depth() : 0);
  const auto sees_new = [&](NodeId node, const pb::RootView& view) {
    return !view.has_root() && view.server_depth() >= depth && !cluster.nodes.at(node).drained;
  };
  std::set<std::string> machines;
  for (const auto& [node, view] : survey.views()) {
    if (sees_new(node, view)) machines.insert(cluster.nodes.at(node).machine);
  }
  if (machines.size() > root.machines_left_out())
    fail(Fault::kBadInput, "the output root {} is one place on {}, and another server on {}. {}", root.path(),
         survey.name_nodes(sees_mark), survey.name_nodes(sees_new), advice(root.path()));
}

// Admits the nodes that may put a new identity, and returns the root's name. Only if no node has the folder
// may one make it, for a node that lacks the mount would do so on its own disk.
std::string admit_markers(NodeWork& work, const pb::RootStep& step, NodeId named) {
  if (named != kNoNode) {
    const RootSurvey survey(work, step, [named](NodeId node, const pb::RootView&) { return node == named; });
    if (const std::optional<Error> error = work.test_replies().at(named).error) throw Error(*error);
    return survey.root();
  }
  const RootSurvey survey(work, step, sees_root);
  std::string root = survey.root();
  if (survey.has_enough()) return root;
  return RootSurvey(work, step, [](NodeId, const pb::RootView&) { return true; }).root();
}

// Puts a new mark into the root, and records it unless the record has changed since `before`. Then it returns
// that record, and no nodes.
NamedRoot give_identity(NodeWork& work, const std::string& path, NodeId named,
                        const pb::OutputRootList& before) {
  ClusterClient& client = work.client();
  pb::RootStep step;
  step.set_root(path);
  const std::string root = admit_markers(work, step, named);
  step.set_mark(change_mark(work, step, pb::RootStep::PUT_MARK));
  const size_t least = named == kNoNode ? most_machines(work, 0) : least_witnesses(work);
  const RootSurvey survey(work, step, sees_mark, {.machines = least, .all_answer = true});
  const bool is_disputed = named == kNoNode && !survey.nodes(sees_other_than(root)).empty();
  if (is_disputed || !survey.has_enough()) {
    if (!survey.nodes(sees_mark).empty()) change_mark(work, step, pb::RootStep::REMOVE_MARK);
    if (is_disputed)
      fail(Fault::kBadInput, "the output root {} is one place on {}, and another on {}. {}", root,
           survey.name_nodes(sees_mark), survey.name_nodes(sees_other_than(root)), advice(root));
    fail(Fault::kFailed, "{} machines must see the same output root {}. {}. {}", least, root,
         survey.describe(), advice(root));
  }
  pb::Request request;
  pb::RecordOutputRoot& record = *request.mutable_record_output_root();
  record.mutable_root()->set_path(root);
  record.mutable_root()->set_identity(step.mark());
  if (named != kNoNode)
    record.mutable_root()->set_machines_left_out(work.machines() - work.admitted_machines());
  const pb::OutputRoot replaced = find_record(before, root);
  record.set_replaces(replaced.identity());
  constexpr int kMostFormer = 4;
  auto& former = *record.mutable_root()->mutable_former_identities();
  if (replaced.identity() != 0) former.Add(replaced.identity());
  former.MergeFrom(replaced.former_identities());
  former.Truncate(std::min(former.size(), kMostFormer));
  const pb::OutputRoot recorded = find_record(client.ask<pb::OutputRootList>(request), root);
  if (recorded.identity() == step.mark()) return {recorded, survey.nodes(sees_mark)};
  change_mark(work, step, pb::RootStep::REMOVE_MARK);
  return {recorded, {}};
}

}  // namespace

pb::OutputRoot admit_by_identity(NodeWork& work, const std::string& target) {
  pb::RootStep step;
  step.set_target(target);
  for (;;) {
    *step.mutable_recorded() = list_output_roots(work.client());
    const RootSurvey survey(work, step, sees_root);
    pb::OutputRoot root = find_record(step.recorded(), survey.root());
    if (root.identity() != 0 && survey.has_enough()) return root;
    if (root.identity() != 0)
      fail(Fault::kFailed,
           "the output root {} is away, or was emptied or replaced, for it had the file {}. {}. {}",
           root.path(), mark_name(root.identity()), survey.describe(), advice(root.path()));
    give_identity(work, survey.root(), kNoNode, step.recorded());
  }
}

pb::Request rule_out_copies(NodeWork& work, const pb::OutputRoot& root, const std::string& target) {
  pb::RootStep step;
  step.set_target(target);
  *step.mutable_recorded()->add_roots() = root;
  step.set_mark(change_mark(work, step, pb::RootStep::PUT_MARK));
  const size_t least = most_machines(work, root.machines_left_out());
  const RootSurvey survey(work, step, sees_mark, {.machines = least, .all_answer = true});
  if (const auto sees_copy = sees_other_than(root.path()); !survey.nodes(sees_copy).empty()) {
    if (!RootSurvey(work, step, sees_mark).has_enough())
      fail(Fault::kFailed, "the drafts of {} were removed, as when another command has just written it",
           target);
    fail(Fault::kBadInput,
         "{} is one place on {}, and another on {}: its output root was copied, or has a mount inside it. {}",
         target, survey.name_nodes(sees_mark), survey.name_nodes(sees_copy), advice(root.path()));
  }
  if (!survey.has_enough())
    fail(Fault::kFailed, "{} machines must see the output root {}. {}. {}", least, root.path(),
         survey.describe(), advice(root.path()));
  rule_out_new_server(survey, work.client().cluster(), root);
  return request_to(pb::RootStep::REMOVE_MARK, step);
}

void rule_out_old_root(NodeWork& work, const std::set<NodeId>& readers, const std::string& target) {
  pb::RootStep step;
  step.set_target(target);
  *step.mutable_recorded() = list_output_roots(work.client());
  // Only a node can tell which root has the target, since its name may lead through links.
  if (step.recorded().roots().empty()) return;
  const auto reader_that = [&](bool has_root) -> RootSurvey::Filter {
    return [=](NodeId node, const pb::RootView& view) {
      const bool is_recorded = find_record(step.recorded(), view.root()).identity() != 0;
      return readers.contains(node) && (view.has_root() || !is_recorded) == has_root;
    };
  };
  const RootSurvey survey(work, step, reader_that(true));
  if (survey.nodes(reader_that(true)).empty() && !survey.nodes(reader_that(false)).empty())
    fail(Fault::kFailed, "the output root {} lacks its file {} on {}, so it may be an old one. {}",
         survey.root(), mark_name(find_record(step.recorded(), survey.root()).identity()),
         survey.name_nodes(reader_that(false)), advice(survey.root()));
}

NamedRoot set_output_root(ClusterClient& client, const std::string& path, const std::string& node) {
  if (!is_s3_url(path) && !path.starts_with('/'))
    fail(Fault::kUsage, "an output root is an absolute path or an s3:// URL, not '{}'", path);
  const NodeId named = node.empty() ? kNoNode : client.cluster().find_node(node);
  NodeWork work(client, 1);
  NamedRoot result = give_identity(work, path, named, list_output_roots(client));
  if (result.nodes.empty())
    fail(Fault::kFailed, "another command has just set the output root {}; try again", path);
  return result;
}

pb::OutputRootList list_output_roots(ClusterClient& client) {
  pb::Request request;
  request.mutable_list_output_roots();
  return client.ask<pb::OutputRootList>(request);
}

Json output_root_json(const pb::OutputRoot& root) {
  return {{"root", root.path()},
          {"identity", mark_name(root.identity())},
          {"recorded_unix_ms", root.recorded_unix_ms()}};
}

Json output_roots_json(const pb::OutputRootList& list) {
  Json roots = Json::array();
  for (const pb::OutputRoot& root : list.roots()) roots.push_back(output_root_json(root));
  return {{"output_roots", std::move(roots)}};
}

}  // namespace prefixsort
