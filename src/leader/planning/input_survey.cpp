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
  return input.reuses_files() && input.own_files().rules() == 0 &&
         takedowns_in_force(records, table).size() < records.takedowns(table).size();
}

// Releases up to 0.7.0 stored no list. Their finished sorts are kept, so all that decides on shares must
// stay.
pb::FileListing carried_over(pb::FileListing earlier, const pb::FileListing& now) {
  if (now.fingerprint() != earlier.fingerprint() || now.changes() != earlier.changes())
    fail(Fault::kBadInput, "an earlier release began it on other files than there are now; submit again");
  *earlier.mutable_holders() = now.holders();
  earlier.set_even_shares(true);
  return earlier;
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
  } else if (kind != pb::INPUT_UPLOAD && kind != pb::INPUT_BACKUP) {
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
  const bool is_fixed =
      local() ? std::cmp_equal(input_.listings_size(), to_ids(record_.local_nodes()).size())
              : !input_.listings().empty() && (!input_.listings(0).holders().empty() ||
                                               job.context.records.get<pb::Plan>("plan", record_.id()));
  if ((local() || kind == pb::INPUT_SHARED) && !is_fixed) start_listing();
}

void InputSurvey::start_listing() {
  unproved_.assign(input_.listings().begin(), input_.listings().end());
  input_.clear_listings();
  is_listing_ = true;
  pb::ListInput list;
  for (const std::string& pattern : inputs_of(record_.spec())) list.add_patterns(pattern);
  list.set_local(local());
  if (matcher_) matcher_->prepare(list);
  if (record_.base_job() != 0 && keeps_hashes_for(record_) != 0) {
    list.set_table(keeps_hashes_for(record_));
    list.set_base_job(record_.base_job());
  }
  if (!local()) {
    shared_.emplace(job_, list);
    return;
  }
  const Ids ids = to_ids(record_.local_nodes());
  std::vector<NodeId> nodes(ids.begin(), ids.end());
  // The leader's node has a connection to every other already.
  std::ranges::rotate(nodes, std::ranges::find(nodes, job_.leader));
  local_.emplace(list, nodes);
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

void InputSurvey::advance() {
  if (is_listing_) {
    if (local_) list_local();
    if (const auto list = shared_ ? shared_->advance() : std::nullopt)
      listed_[list->listing().node()] = *list;
    is_listing_ = listed_.empty();
  }
  leave_hung_digests();
  if (listed_.empty() || !digesting_.empty() || !job_.failure.empty()) return;
  job_.listing_awaits.clear();
  job_.nodes_listed = 0;
  if (matcher_ && !std::exchange(guessed_, true) && start_digests()) return;
  if (matcher_) input_.set_reuses_files(matcher_->mark_known(listed_));
  if (matcher_ && !input_.reuses_files()) input_.set_files_unused(matcher_->why_not());
  store();
}

void InputSurvey::list_local() {
  constexpr unsigned kPromptRounds = 4;  // a file that has moved once makes so many
  std::set<NodeId> hung;
  for (const auto& [node, list] : local_->wanted()) {
    if (listing_.contains(node) && !job_.world.nodes[node].can_list()) hung.insert(node);
    if (!listing_.contains(node) && job_.world.up(node) && job_.picker.rested(node)) ask(node, list);
  }
  job_.listing_awaits =
      hung.empty() && local_->round() >= kPromptRounds ? local_->unrest() : job_.describe_hangs(hung);
  job_.nodes_listed = local_->listings().size();
  if (listing_.empty()) check_matches(local_->listings());
  if (local_->wanted().empty()) listed_ = std::move(local_->listings());
}

void InputSurvey::ask(NodeId node, const pb::ListInput& list) {
  pb::Request request;
  *request.mutable_list_input() = list;
  if (!job_.pay_to_list(request.ByteSizeLong(), calls_[node]++)) return;
  listing_.insert(node);
  job_.call(node, request, 0, [=, this](const Reply& reply) {
    listing_.erase(node);
    job_.budget.charge(reply.body.size());
    if (!reply.error)
      local_->take(node, parse<pb::ListedInput>(reply.body));
    else if (reply.error->fault() == Fault::kUnreachable)
      job_.picker.note_failure(node);
    else
      job_.failure = reply.error->what();
  });
}

void InputSurvey::check_matches(const Listings& listings) {
  std::vector<std::string> nodes;
  std::string pattern;
  for (const auto& [node, listed] : listings) {
    if (listed.unmatched().empty()) continue;
    if (pattern.empty()) pattern = listed.unmatched();
    nodes.push_back(job_.world.nodes.at(node).name);
  }
  if (!nodes.empty()) job_.failure = describe_unmatched(pattern, nodes);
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
      std::erase_if(readers, [&](NodeId one) {
        return !job_.world.keeps(one) || !job_.world.nodes[one].can_sort() ||
               job_.failed_readers.contains(one);
      });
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
  for (const pb::FileListing& earlier : unproved_) {
    pb::FileListing& listing =
        *(local() ? listed_.at(earlier.node()) : listed_.begin()->second).mutable_listing();
    listing = carried_over(earlier, listing);
  }
  uint64_t files = 0;
  for (const auto& [node, listed] : std::exchange(listed_, {})) {
    *input_.add_listings() = listed.listing();
    input_.mutable_listings()->rbegin()->set_generation(generation_);
    // The size decides on stages, and so how splits are numbered. An earlier release may have sorted some.
    if (!unproved_.empty() || job_.base) input_.mutable_listings()->rbegin()->clear_megabytes();
  }
  for (const pb::FileListing& listing : input_.listings()) files += listing.files();
  for (pb::FileListing& listing : *input_.mutable_listings()) listing.set_sums(files > most_files());
  job_.context.records.write(Records::Change().put_packed("input", record_.id(), input_), job_.charge());
}

}  // namespace prefixsort
