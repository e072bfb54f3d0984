#include "leader/planning/input_survey.h"

#include "base/keyed_hash.h"
#include "job/planning/sifting.h"
#include "leader/tables/takedowns.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

// Release 0.6.0 did not always note which takedowns had dropped keys of a version's files.
bool may_lack_lifted_keys(const RunningJob& job, const pb::JobInput& input) {
  const Records& records = job.context.records;
  const std::string& table = job.record.spec().table();
  return input.reuses_files() && input.own_files().rules() != kReadingRules &&
         takedowns_in_force(records, table).size() < records.takedowns(table).size();
}

}  // namespace

InputSurvey::InputSurvey(RunningJob& job) : job_(job) {
  const pb::InputKind kind = record_.spec().input_kind();
  if (auto stored = job.context.records.get<pb::JobInput>("input", record_.id())) {
    input_ = std::move(*stored);
    if (!input_.listings().empty()) generation_ = input_.listings(0).generation();
    if (may_lack_lifted_keys(job, input_))
      job.failure =
          "an earlier release began it on a version that may lack the keys of a lifted takedown; submit "
          "again";
  } else if (kind != pb::INPUT_UPLOAD) {
    start_lineage();
    input_.mutable_own_files()->set_rules(kReadingRules);
    if (auto base = reusable_files(job.context.records, record_.base_job(), record_.spec())) {
      // An earlier leader may have spent the allowance for digests.
      if (job.inherited && kind != pb::INPUT_DATASET && !record_.spec().merge()) {
        input_.set_files_unused("the leader changed before it had found them");
      } else if (!record_.spec().merge() &&
                 !std::ranges::includes(to_ids(record_.takedowns()), to_ids(base->takedowns()))) {
        input_.set_files_unused("it lacks the keys of a takedown that came after this job");
      } else {
        input_.set_secret(base->secret());
        generation_ = base->generation() + 1;
        if (!record_.spec().merge()) matcher_.emplace(std::move(*base), most_files());
      }
    }
    if (kind == pb::INPUT_DATASET) fix_datasets();
  }
  for (const uint64_t node : to_ids(record_.local_nodes())) unlisted_.insert(static_cast<NodeId>(node));
  for (const pb::FileListing& listing : input_.listings()) unlisted_.erase(listing.node());
  for (const pb::FileListing& listing : input_.listings()) {
    if (!unlisted_.empty()) *fixed_[listing.node()].mutable_listing() = listing;
  }
  if (kind != pb::INPUT_SHARED || !input_.listings().empty()) return;
  for (NodeId node = 0; node < record_.nodes(); ++node) unlisted_.insert(node);
}

// Under a new secret, nodes forget the files of earlier versions.
void InputSurvey::start_lineage() {
  input_.set_secret(KeyedHash::new_secret());
  generation_ = 1;
}

// A load never changes, so it counts as one file that its id stands for.
void InputSurvey::fix_datasets() {
  const Ids loads = job_.context.records.loads_of(record_);
  pb::FileDigests files;
  for (uint64_t position = 0; position < loads.size(); ++position) {
    pb::FileDigests::Part& part = *files.add_parts();
    part.set_position(position);
    part.mutable_file()->set_digest(to_bytes(loads[position]));
    const auto stored = job_.context.records.get<pb::Dataset>("chunks", loads[position]);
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

// Listings are stored in two rounds at most: those of the nodes that are up, and then all others.
void InputSurvey::advance() {
  leave_hung_digests();
  if (awaits_listings() || !digesting_.empty()) return;
  check_matches();
  if (!job_.failure.empty()) return;
  if (!local() && !listed_.empty()) {
    if (awaits_witnesses()) return;
    if (!listed_.empty()) unlisted_.clear();
  }
  if (unlisted_.empty() && !listed_.empty()) renew_samples();
  // A file may have moved to any node, so none is known until all have listed theirs.
  if (!listed_.empty() && (unlisted_.empty() || (!matcher_ && fixed_.empty()))) {
    if (start_second_looks() || !has_owners()) return;
    if (matcher_ && !std::exchange(guessed_, true) && start_digests()) return;
    if (matcher_) input_.set_reuses_files(matcher_->mark_known(listed_));
    if (matcher_ && !input_.reuses_files()) input_.set_files_unused(matcher_->why_not());
    return store();
  }
  const auto can_list = [&](NodeId node) {
    return !listing_.contains(node) && job_.picker.rested(node) &&
           (local() ? job_.world.up(node) : job_.world.keeps(node));
  };
  std::vector<NodeId> listers;
  std::ranges::copy_if(unlisted_, std::back_inserter(listers), can_list);
  if (local()) {
    for (const NodeId node : listers) ask(node);
  } else if (!listers.empty()) {
    // What hangs on a node may be another mount, so it is only the last to be asked.
    const NodeId lister = std::ranges::min(listers, {}, [&](NodeId node) {
      return std::tuple(!job_.world.nodes[node].can_list(), is_overruled_ ? witnesses_->doubt(node) : 0,
                        node != job_.leader);
    });
    ask(lister);
    if (!witnesses_) witnesses_.emplace(job_, lister, listers);
  }
  // One machine may be at fault, but a second that hangs points to the files' server.
  const bool has_hope = !local() && job_.hung_listers.size() < 2 && !listers.empty();
  if (has_hope) job_.hung_listers.clear();
}

// Drops the listing if it is stale.
bool InputSurvey::awaits_witnesses() {
  if (is_overruled_ || unlisted_.empty()) return false;
  const auto& [lister, listed] = *listed_.begin();
  const ListingWitnesses::Verdict verdict = witnesses_->judge(listed.listing());
  if (verdict == ListingWitnesses::Verdict::kStale) {
    is_overruled_ = true;
    job_.context.host.log("listing_overruled",
                          "{} lists other files than other machines; unless the input is changing, check its "
                          "mounts and caches",
                          job_.world.nodes[lister].name);
    listed_.clear();
  }
  return verdict == ListingWitnesses::Verdict::kOpen;
}

// Late nodes may have found other files where the first nodes have read theirs, so those list again. Files
// that change after that fail the late nodes' sorts.
void InputSurvey::renew_samples() {
  if (std::exchange(has_renewed_, true)) return;
  for (const auto& [node, listed] : fixed_) {
    if (listed.listing().files() == 0) continue;
    unlisted_.insert(node);
    if (asked_.erase(node) > 0)
      job_.budget.charge(job_.record.spec().ByteSizeLong() + PlanBudget::kTaskBytes);
  }
}

// Nodes list at different times, so a file may have moved from a later one to an earlier one.
bool InputSurvey::start_second_looks() {
  if (listed_.size() < 2 || std::exchange(has_looked_again_, true)) return false;
  for (const auto& [node, listed] : listed_) {
    if (!job_.world.up(node)) continue;
    asked_.erase(node);
    job_.budget.charge(job_.record.spec().ByteSizeLong() + PlanBudget::kTaskBytes);
    ask(node);
  }
  return !listing_.empty();
}

// Any node can list shared files in place of one that hangs, and the first answer counts.
bool InputSurvey::awaits_listings() {
  job_.hung_listers.clear();
  if (!local() && (!listed_.empty() || unlisted_.empty())) return false;
  for (const NodeId node : listing_) {
    if (!job_.world.nodes[node].can_list()) job_.hung_listers.insert(node);
  }
  if (local()) return !listing_.empty();
  const bool awaits = job_.hung_listers.size() < listing_.size();
  if (awaits && job_.hung_listers.size() < 2) job_.hung_listers.clear();
  return awaits;
}

void InputSurvey::ask(NodeId node) {
  pb::Request request;
  pb::ListInput& list = *request.mutable_list_input();
  for (const std::string& pattern : inputs_of(record_.spec())) list.add_patterns(pattern);
  list.set_local(local());
  if (matcher_) matcher_->prepare(list);
  if (record_.base_job() != 0 && keeps_hashes_for(record_) != 0) {
    list.set_table(keeps_hashes_for(record_));
    list.set_base_job(record_.base_job());
  }
  if (listed_.contains(node)) {
    *list.mutable_must_find() = listed_[node].listing();
    list.set_only_if_more(true);
  } else if (fixed_.contains(node) && fixed_[node].places().empty()) {
    // A new leader lacks the first samples, and only the same files give them again.
    *list.mutable_must_find() = fixed_[node].listing();
  }
  if (!asked_.contains(node)) job_.budget.charge(list.must_find().ByteSizeLong());
  if (!asked_.insert(node).second && !job_.pay_to_list_again(request.ByteSizeLong() + PlanBudget::kTaskBytes))
    return;
  listing_.insert(node);
  job_.call(node, request, 0, std::bind_front(&InputSurvey::take, this, node));
}

void InputSurvey::take(NodeId node, const Reply& reply) {
  listing_.erase(node);
  if (matcher_ || local()) job_.budget.charge(reply.body.size());
  if (!local() && (!listed_.empty() || unlisted_.empty())) return;  // another node was quicker
  if (reply.error && reply.error->fault() == Fault::kUnreachable) return job_.picker.note_failure(node);
  if (reply.error) return note_error(node, *reply.error);
  auto listed = parse<pb::ListedInput>(reply.body);
  if (!local() && !listed.unmatched().empty()) {
    return note_error(node, {Fault::kBadInput,
                             fmt::format("no file matches {}; check the pattern and the nodes' input roots",
                                         listed.unmatched())});
  }
  if (!listed.has_listing()) return;  // it has no more than before
  if (fixed_.contains(node)) {
    for (const auto& [place, samples] : fixed_[node].places())
      (*listed.mutable_places())[place].mutable_hashes()->MergeFrom(samples.hashes());
    fixed_[node] = std::move(listed);
  } else {
    listed_[node] = std::move(listed);
  }
  if (local()) unlisted_.erase(node);
}

// It may be the only machine that cannot reach shared files, so another one tries.
void InputSurvey::note_error(NodeId node, const Error& error) {
  const bool is_final = local() || job_.failed_readers.note_listing(node, error.fault());
  std::erase_if(unlisted_, [&](NodeId one) { return job_.failed_readers.contains(one); });
  if (is_final || unlisted_.empty()) job_.failure = error.what();
}

void InputSurvey::check_matches() {
  std::vector<std::string> nodes;
  std::string pattern;
  for (const auto& [node, listed] : listed_) {
    if (listed.unmatched().empty()) continue;
    if (pattern.empty()) pattern = listed.unmatched();
    nodes.push_back(job_.world.nodes.at(node).name);
  }
  if (!nodes.empty()) job_.failure = describe_unmatched(pattern, nodes);
}

// False while nodes have yet to confirm them.
bool InputSurvey::has_owners() {
  if (!unconfirmed_) unconfirmed_ = give_files_owners(listed_, fixed_);
  for (const auto& [node, listings] : *unconfirmed_) {
    if (job_.world.up(node) && job_.picker.rested(node)) compare(node, listings);
  }
  return unconfirmed_->empty();
}

void InputSurvey::compare(NodeId node, const pb::CompareListings& listings) {
  pb::Request request;
  for (const std::string& pattern : inputs_of(record_.spec()))
    request.mutable_list_input()->add_patterns(pattern);
  *request.mutable_list_input()->mutable_compare() = listings;
  const uint64_t price_bytes = request.ByteSizeLong() + PlanBudget::kTaskBytes;
  if (compared_.insert(node).second)
    job_.budget.charge(price_bytes);
  else if (!job_.pay_to_list_again(price_bytes))
    return;
  listing_.insert(node);
  job_.call(node, request, 0, [=, this](const Reply& reply) {
    listing_.erase(node);
    if (!reply.error)
      unconfirmed_->erase(node);
    else if (reply.error->fault() == Fault::kUnreachable)
      job_.picker.note_failure(node);
    else
      job_.failure = reply.error->what();
  });
}

// Returns false if no digests are needed.
bool InputSurvey::start_digests() {
  pb::SortSplits command;
  for (const std::string& pattern : inputs_of(record_.spec())) command.add_patterns(pattern);
  command.set_input_kind(record_.spec().input_kind());
  command.set_secret(input_.secret());
  for (const pb::FileListing& listing : matcher_->guess(listed_)) {
    *command.mutable_listing() = listing;
    std::vector<NodeId> readers = {listing.node()};
    if (!local()) {
      readers = job_.context.registry.nodes_up();
      std::erase_if(readers,
                    [&](NodeId one) { return !job_.world.keeps(one) || !job_.world.nodes[one].can_sort(); });
    }
    command.set_split_count(static_cast<uint32_t>(readers.size()));
    for (uint64_t share = 0; share < readers.size(); ++share) {
      *command.mutable_splits() = to_id_set({share});
      digest(readers[share], command);
    }
  }
  return !digesting_.empty();
}

void InputSurvey::digest(NodeId node, const pb::SortSplits& command) {
  pb::Request request;
  *request.mutable_digest_splits() = command;
  job_.budget.charge(request.ByteSizeLong());
  digesting_[++last_digest_] = {node, command};
  job_.call(node, request, 0, [=, this, serial = last_digest_](const Reply& reply) {
    job_.budget.charge(reply.body.size());
    if (digesting_.erase(serial) == 0) return;
    if (reply.error) return digest_elsewhere(node, command);
    matcher_->add(parse<pb::FileDigests>(reply.body), command.listing().node());
  });
}

// Shared files that a node fails to read are read by the one that listed them. After that they stay unknown,
// and the job compares keys.
void InputSurvey::digest_elsewhere(NodeId failed, const pb::SortSplits& command) {
  const NodeId lister = command.listing().node();
  if (!local() && failed != lister && job_.world.nodes.at(lister).can_sort() &&
      job_.budget.pay(command.ByteSizeLong()))
    digest(lister, command);
}

void InputSurvey::leave_hung_digests() {
  Ids hung;
  for (const auto& [serial, call] : digesting_) {
    if (!job_.world.nodes[call.first].can_sort()) hung.push_back(serial);
  }
  for (const uint64_t serial : hung) {
    const auto [node, command] = std::move(digesting_.extract(serial).mapped());
    digest_elsewhere(node, command);
  }
}

void InputSurvey::store() {
  if (matcher_ && !input_.reuses_files()) start_lineage();
  matcher_.reset();
  unconfirmed_.reset();
  compared_.clear();
  has_looked_again_ = false;
  fixed_.insert(listed_.begin(), listed_.end());
  if (unlisted_.empty()) fixed_.clear();
  uint64_t files = 0;
  for (const auto& [node, listed] : std::exchange(listed_, {})) {
    *input_.add_listings() = listed.listing();
    input_.mutable_listings()->rbegin()->set_generation(generation_);
  }
  for (const pb::FileListing& listing : input_.listings()) files += listing.files();
  for (pb::FileListing& listing : *input_.mutable_listings()) listing.set_sums(files > most_files());
  std::sort(input_.mutable_listings()->begin(), input_.mutable_listings()->end(),
            [](const pb::FileListing& a, const pb::FileListing& b) { return a.node() < b.node(); });
  job_.context.records.write(Records::Change().put_packed("input", record_.id(), input_), job_.charge());
}

}  // namespace prefixsort
