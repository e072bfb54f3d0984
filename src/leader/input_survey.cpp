#include "leader/input_survey.h"

#include "base/keyed_hash.h"
#include "protocol/names.h"

namespace prefixsort {

InputSurvey::InputSurvey(LeaderContext& context, TableManager& tables, const pb::JobRecord& record,
                         bool inherited)
    : context_(context), record_(record) {
  const pb::InputKind kind = record.spec().input_kind();
  if (auto stored = context.records.get<pb::JobInput>("input", record.id())) {
    input_ = std::move(*stored);
    if (!input_.listings().empty()) generation_ = input_.listings(0).generation();
  } else if (kind != pb::INPUT_UPLOAD) {
    start_lineage();
    if (auto base = tables.reusable_files(record.base_job(), record.spec())) {
      if (inherited && kind != pb::INPUT_DATASET && !record.spec().merge()) {
        input_.set_files_unused("the leader changed before it had found them");
      } else {
        input_.set_secret(base->secret());
        generation_ = base->generation() + 1;
        if (!record.spec().merge()) matcher_.emplace(std::move(*base), most_files());
      }
    }
    if (kind == pb::INPUT_DATASET) fix_datasets();
  }
  for (const uint64_t node : to_ids(record.local_nodes())) unlisted_[static_cast<NodeId>(node)];
  for (const pb::FileListing& listing : input_.listings()) unlisted_.erase(listing.node());
  if (kind != pb::INPUT_SHARED || !input_.listings().empty()) return;
  for (NodeId node = 0; node < record.nodes(); ++node) unlisted_[node];
}

uint64_t InputSurvey::most_files() const {
  return most_listed_files(record_.nodes(), context_.host.cluster->memory_bytes);
}

// Under a new secret, nodes forget the files of earlier versions.
void InputSurvey::start_lineage() {
  input_.set_secret(KeyedHash::new_secret());
  generation_ = 1;
}

// A load never changes, so it counts as one file that its id stands for.
void InputSurvey::fix_datasets() {
  const Ids loads = context_.records.loads_of(record_);
  pb::FileDigests files;
  for (uint64_t position = 0; position < loads.size(); ++position) {
    pb::FileDigests::Part& part = *files.add_parts();
    part.set_position(position);
    part.mutable_file()->set_digest(to_bytes(loads[position]));
    const auto stored = context_.records.get<pb::Dataset>("chunks", loads[position]);
    part.mutable_file()->set_text_bytes(stored && stored->chunks().empty() ? 0 : 1);
  }
  JoinedDigests datasets;
  datasets.add(files);
  const auto known =
      matcher_ && !has_sum(matcher_->base()) ? find_known(matcher_->base(), datasets) : std::nullopt;
  input_.set_reuses_files(known && !known->empty());
  for (const auto& [position, file] : datasets.files()) {
    if (known && known->contains(position))
      input_.add_known_loads(loads[position]);
    else
      *input_.mutable_own_files()->add_files() = file;
  }
  store();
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
  check_matches();
  if (!failure_.empty()) return false;
  if (!local() && !listed_.empty()) unlisted_.clear();
  // A file may have moved to any node, so none is known until all have listed theirs.
  if (!listed_.empty() && (unlisted_.empty() || !matcher_)) {
    if (matcher_ && !std::exchange(guessed_, true) && start_digests(hooks)) return false;
    if (matcher_) input_.set_reuses_files(matcher_->mark_known(listed_));
    if (matcher_ && !input_.reuses_files()) input_.set_files_unused(matcher_->why_not());
    store();
    return true;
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
  if (matcher_) matcher_->prepare(list);
  Lister& lister = unlisted_.at(node);
  if (lister.calls > 0 && !hooks.pay(request.ByteSizeLong() + kReplyBytes)) return;
  ++lister.calls;
  ++open_calls_;
  context_.registry.call(node, request, {record_.id(), Counter::kSort}, 0,
                         [this, node, hooks](const Reply& reply) {
                           if (matcher_) hooks.charge(reply.body.size());
                           take(node, reply);
                         });
}

void InputSurvey::take(NodeId node, const Reply& reply) {
  constexpr int64_t kRestMs = 250;
  --open_calls_;
  if (!reply.error) {
    listed_[node] = parse<pb::ListedInput>(reply.body);
    unlisted_.erase(node);
  } else if (reply.error->fault() == Fault::kUnreachable) {
    Lister& lister = unlisted_.at(node);
    lister.due_ms = context_.host.steady_ms() + (kRestMs << std::min(lister.calls, 4U));
  } else if (!local() && reply.error->fault() != Fault::kBadInput && !machine_failed_) {
    // It may be the only machine that cannot reach the files, so another one tries.
    machine_failed_ = true;
    const World& world = context_.registry.world();
    std::erase_if(unlisted_,
                  [&](const auto& one) { return world.machine(one.first) == world.machine(node); });
  } else {
    failure_ = reply.error->what();
  }
}

void InputSurvey::check_matches() {
  std::vector<std::string> nodes;
  std::string pattern;
  for (const auto& [node, listed] : listed_) {
    if (listed.unmatched().empty()) continue;
    if (pattern.empty()) pattern = listed.unmatched();
    nodes.push_back(context_.registry.world().nodes.at(node).name);
  }
  if (nodes.empty()) return;
  failure_ = local()
                 ? describe_unmatched(pattern, nodes)
                 : fmt::format("no file matches {}; check the pattern and the nodes' input roots", pattern);
}

// Returns false if no digests are needed.
bool InputSurvey::start_digests(const Hooks& hooks) {
  pb::SortSplits command;
  for (const std::string& pattern : inputs_of(record_.spec())) command.add_patterns(pattern);
  command.set_input_kind(record_.spec().input_kind());
  command.set_secret(input_.secret());
  for (const pb::FileListing& listing : matcher_->guess(listed_)) {
    *command.mutable_listing() = listing;
    std::vector<NodeId> readers = {listing.node()};
    if (!local()) {
      readers = context_.registry.nodes_up();
      std::erase_if(readers, [&](NodeId one) { return !context_.registry.world().keeps(one); });
    }
    command.set_split_count(static_cast<uint32_t>(readers.size()));
    for (uint64_t share = 0; share < readers.size(); ++share) {
      *command.mutable_splits() = to_id_set({share});
      digest(readers[share], command, hooks);
    }
  }
  return open_calls_ > 0;
}

// Shared files that a node fails to read are read here. After that they stay unknown, and the job compares
// keys. So it does if that node could not sort either, for not recalling which files are known.
void InputSurvey::digest(NodeId node, const pb::SortSplits& command, const Hooks& hooks) {
  pb::Request request;
  *request.mutable_digest_splits() = command;
  hooks.charge(request.ByteSizeLong());
  ++open_calls_;
  context_.registry.call(node, request, {record_.id(), Counter::kSort}, 0, [=, this](const Reply& reply) {
    --open_calls_;
    hooks.charge(reply.body.size());
    if (!reply.error) {
      matcher_->add(parse<pb::FileDigests>(reply.body), command.listing().node());
    } else if (!local() && command.listing().has_known() && node != context_.host.self &&
               hooks.pay(command.ByteSizeLong())) {
      digest(context_.host.self, command, hooks);
    }
  });
}

void InputSurvey::store() {
  if (matcher_ && !input_.reuses_files()) start_lineage();
  matcher_.reset();
  uint64_t files = 0;
  for (const auto& [node, listed] : std::exchange(listed_, {})) {
    *input_.add_listings() = listed.listing();
    input_.mutable_listings()->rbegin()->set_generation(generation_);
  }
  for (const pb::FileListing& listing : input_.listings()) files += listing.files();
  for (pb::FileListing& listing : *input_.mutable_listings()) listing.set_sums(files > most_files());
  std::sort(input_.mutable_listings()->begin(), input_.mutable_listings()->end(),
            [](const pb::FileListing& a, const pb::FileListing& b) { return a.node() < b.node(); });
  context_.records.write(Records::Change().put_packed("input", record_.id(), input_),
                         {record_.id(), Counter::kSort});
}

}  // namespace prefixsort
