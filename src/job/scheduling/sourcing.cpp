#include "job/scheduling/sourcing.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "job/planning/object_shares.h"
#include "job/planning/sifting.h"
#include "job/planning/sizing.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// The bound on sorting bytes has room for this many sorts a node. The budget pays for more.
constexpr uint64_t kFreeGenerations = 3;

uint64_t price_bytes_of(const pb::SortSplits& order) {
  return (3 * order.ByteSizeLong()) + (2 * PlanBudget::kTaskBytes);
}

}  // namespace

bool Sourcing::readable(uint64_t source) const {
  const auto found = job_.files.sources.find(source);
  if (found == job_.files.sources.end() || (found->second.has_sifted() && job_.needs_all_keys)) return false;
  if (found->second.read_ranges_once() && job_.doubts_ranges) return false;
  if (found->second.input().totals().keys() == 0) return true;  // nobody will ever ask for it
  const NodeId origin = origin_of(source);
  return job_.world.up(origin) && (!retired_.contains(origin) || !splits_to_replace(origin));
}

void Sourcing::retire(NodeId origin) {
  retired_.insert(origin);
  look_again();
}

std::optional<NodeId> Sourcing::other_holder(uint64_t split, NodeId node) const {
  for (const NodeId holder : splits_.holders(split)) {
    if (holder != node && job_.world.up(holder) && !retired_.contains(holder)) return holder;
  }
  return std::nullopt;
}

std::optional<size_t> Sourcing::splits_to_replace(NodeId node) const {
  size_t count = 0;
  for (const auto& [source, metadata] : job_.files.sources) {
    for (const uint64_t split : origin_of(source) == node ? to_ids(metadata.splits()) : Ids()) {
      if (!splits_.shared() && !other_holder(split, node)) return std::nullopt;
      ++count;
    }
  }
  return count;
}

Sourcing::Cover Sourcing::cover(bool newest_first) const {
  Ids candidates;
  for (const auto& [id, metadata] : job_.files.sources) candidates.push_back(id);
  if (newest_first) std::ranges::reverse(candidates);
  Cover result{.covered = std::vector<bool>(splits_.count())};
  for (const uint64_t source : candidates) {
    if (!readable(source)) continue;
    const Ids splits = to_ids(job_.files.sources.at(source).splits());
    if (std::ranges::any_of(splits, [&](uint64_t split) { return result.covered.at(split); })) continue;
    for (const uint64_t split : splits) result.covered[split] = true;
    result.splits += splits.size();
    result.sources.push_back(source);
  }
  return result;
}

SourceSet Sourcing::line_up(Ids sources) const {
  SourceSet source_set;
  Totals totals;
  source_set.input.set_header_lines(splits_.dropped_headers().keys);
  source_set.input.set_header_bytes(splits_.dropped_headers().bytes);
  std::ranges::sort(sources);
  for (const uint64_t source : sources) {
    const pb::SourceMetadata& metadata = job_.files.sources.at(source);
    totals += to_totals(metadata.input().totals());
    source_set.input = with_dropped_lines(source_set.input, metadata.input());
    source_set.front_coded_bytes += metadata.front_coded_bytes();
    source_set.prefix_credit += metadata.prefix_credit();
    source_set.is_open |= metadata.open();
    source_set.split_list_bytes += metadata.splits().ByteSizeLong();
    if (metadata.input().totals().keys() == 0) continue;
    source_set.sources.push_back(source);
    source_set.extents.push_back({metadata.first_key(), metadata.last_key(), metadata.front_coded_bytes()});
  }
  *source_set.input.mutable_totals() = to_message(totals);

  source_set.set = to_id_set(source_set.sources);
  return source_set;
}

SourceSet Sourcing::line_up_partly(const Cover& cover) {
  constexpr double kMostOfTheInput = 0.75;
  SourceSet ready = line_up(cover.sources);
  double read_size = 0;
  double all_size = 0;
  for (uint64_t split = 0; split < cover.covered.size(); ++split) {
    all_size += splits_.size(split);
    read_size += cover.covered[split] ? splits_.size(split) : 0;
  }
  if (read_size > 0) {
    ready.front_coded_bytes =
        std::llround(static_cast<double>(ready.front_coded_bytes) * all_size / read_size);
  } else if (job_.plan) {
    ready.front_coded_bytes =
        job_.extends_base() ? job_.plan->changed_bytes() : job_.plan->front_coded_bytes();
  }
  // Later stages, and sorts that have yet to be given, are taken to be as long as those so far.
  const size_t usual_splits = std::max<size_t>(
      1, cover.sources.empty() ? splits_.count() / job_.nodes() : cover.splits / cover.sources.size());
  const auto sources_for = [&](size_t splits) { return (splits + usual_splits - 1) / usual_splits; };
  size_t ungiven = splits_.count() - cover.splits;
  for (const auto& [source, sort] : sorts_) {
    ready.missing += sort.stage_splits > 0 ? sources_for(sort.splits.size()) : 1;
    ungiven -= std::min(ungiven, sort.splits.size());
  }
  ready.missing += sources_for(ungiven);
  mostly_read_ms_ = read_size >= kMostOfTheInput * all_size ? mostly_read_ms_.value_or(job_.now_ms())
                                                            : std::optional<int64_t>();
  return ready;
}

// An early plan has less credit to spend, and costs each owner a few calls. Sources that are sorted in full
// are of keys that leave little credit. Input that is in order says nothing of the keys that are missing.
bool Sourcing::is_mostly_read() const {
  if (source_set_ || !ready_ || !ready_->is_open || !mostly_read_ms_) return false;
  const int64_t late_ms = job_.now_ms() - *mostly_read_ms_;
  if (late_ms < std::max(heartbeat_ms(job_.nodes()) / 2, (*mostly_read_ms_ - began_ms_) / 16)) return false;
  const std::string& last_start =
      std::ranges::max_element(ready_->extents, {}, &SourceSet::Extent::first)->first;
  return std::ranges::all_of(ready_->extents, [&](const SourceSet::Extent& extent) {
    return last_start.compare(0, extent.last.size(), extent.last) <= 0;
  });
}

void Sourcing::adopt(Ids sources) {
  if (const std::string object = find_damaged_object(job_.files, sources, splits_.local()); !object.empty()) {
    if (!std::exchange(job_.doubts_ranges, true)) return look_again();
    job_.failure = fmt::format(
        "{} was damaged on its way from the server: the ranges that the nodes read differ from the whole; "
        "check each node's network and any cache",
        object);
    if (!object.starts_with("s3://")) job_.failure = object + " changed while it was being read";
    return;
  }
  source_set_ = line_up(sources);
  if (!accept_sifted(job_, *source_set_)) {
    job_.needs_all_keys = true;
    source_set_.reset();
    return look_again();
  }
  members_ = std::move(sources);
  most_stand_ins_ = SIZE_MAX;
  for (const auto& [source, sort] : sorts_) job_.call_off(origin_of(source), source);
  sorts_.clear();
}

// A node that stands in for a lost one has two sources, and each costs a slice of every range. If the job
// could then not afford its base's ranges, such nodes sort their splits again as one. Returns true meanwhile.
bool Sourcing::join_sources(const Ids& sources) {
  if (!job_.base || job_.extends_base() || job_.plan) return false;
  if (first_joined_source_ == 0) {
    const SourceSet found = line_up(sources);
    if (plan_cost_bytes(found, job_.shape(), job_.base->plan()) <=
        bytes_for_ranges(found, job_.shape(), size_job(found, job_.shape())))
      return false;
    std::map<NodeId, Ids> shares;
    std::map<NodeId, unsigned> counts;
    for (const uint64_t source : found.sources) {
      ++counts[origin_of(source)];
      for (const uint64_t split : to_ids(job_.files.sources.at(source).splits()))
        shares[origin_of(source)].push_back(split);
    }
    std::erase_if(shares, [&](const auto& share) { return counts[share.first] == 1; });
    if (shares.empty()) return false;
    for (auto& [node, splits] : shares) std::ranges::sort(splits);
    first_joined_source_ = source_id(job_.epoch, generation_ + 1, 0);
    start_sorts(std::move(shares));
  }
  return std::any_of(sorts_.lower_bound(first_joined_source_), sorts_.end(),
                     [&](const auto& sort) { return job_.world.nodes[origin_of(sort.first)].can_sort(); });
}

// The reader of each of so many shared splits. Each gets a stretch, whose length goes by its speed.
std::vector<NodeId> Sourcing::deal(std::vector<NodeId> readers, size_t splits) const {
  const auto speed = [&](NodeId node) { return job_.world.nodes[node].speed; };
  // A very slow one would soon be retired, and one that is behind has enough to send.
  const auto is_unfit = [&](NodeId node) {
    const NodeView& view = job_.world.nodes[node];
    return view.is_slow() || view.is_behind || retired_.contains(node);
  };
  if (!std::ranges::all_of(readers, is_unfit)) std::erase_if(readers, is_unfit);
  if (splits < splits_.count()) readers.resize(std::min(readers.size(), most_stand_ins_));
  double all_speed = 0;
  for (const NodeId node : readers) all_speed += speed(node);
  std::vector<NodeId> dealt;
  double passed_speed = 0;
  for (const NodeId node : readers) {
    passed_speed += speed(node);
    dealt.resize(static_cast<size_t>(std::ceil(static_cast<double>(splits) * passed_speed / all_speed)),
                 node);
  }
  return dealt;
}

void Sourcing::assign(std::vector<bool> covered) {
  // No other node has its own files, so a disk that has failed is waited for too.
  const auto hangs = [&](NodeId node) {
    const NodeView& view = job_.world.nodes[node];
    return !view.can_sort() || (splits_.local() && view.up && view.disk_failed);
  };
  std::vector<bool> overdue(job_.nodes());
  for (const auto& [source, sort] : sorts_) {
    if (sort.overdue || hangs(origin_of(source))) {
      overdue[origin_of(source)] = true;
    } else {
      for (const uint64_t split : sort.splits) covered[split] = true;
    }
  }
  Ids open;
  for (uint64_t split = 0; split < covered.size(); ++split) {
    if (!covered[split]) open.push_back(split);
  }
  if (open.empty()) return;

  std::vector<NodeId> anyone;
  std::set<NodeId> hung;  // and no other node can read in their place
  for (NodeId node = 0; node < job_.nodes() && splits_.shared(); ++node) {
    if (hangs(node)) {
      hung.insert(node);
    } else if (job_.picker.usable(node) && !overdue[node] && !job_.failed_readers.contains(node)) {
      anyone.push_back(node);
    }
  }
  if (!anyone.empty()) hung.clear();
  const std::vector<NodeId> dealt = deal(std::move(anyone), open.size());
  std::map<NodeId, Ids> shares;
  std::vector<uint64_t> load(job_.nodes());
  Ids unreadable;
  for (size_t at = 0; at < open.size(); ++at) {
    std::vector<NodeId> readers = splits_.holders(open[at]);
    if (!dealt.empty()) readers = {dealt[at]};
    std::erase_if(readers, [&](NodeId node) { return !job_.world.up(node) && !hangs(node); });
    if (readers.empty()) unreadable.push_back(open[at]);
    if (std::ranges::all_of(readers, hangs)) hung.insert(readers.begin(), readers.end());
    std::erase_if(readers,
                  [&](NodeId node) { return hangs(node) || overdue[node] || !job_.picker.rested(node); });
    if (readers.empty() || !splits_.fixed(open[at])) continue;
    const NodeId reader = std::ranges::min(readers, {}, [&](NodeId node) {
      const double speed = job_.world.nodes[node].speed;
      return std::tuple(retired_.contains(node), splits_.wanted_reader(open[at]) != node,
                        static_cast<double>(load[node] + splits_.weight(open[at])) / speed);
    });
    load[reader] += splits_.weight(open[at]);
    shares[reader].push_back(open[at]);
  }
  if (!unreadable.empty()) job_.blocked = splits_.describe(unreadable);
  if (!hung.empty()) job_.blocked = job_.describe_hangs(hung);

  // Sorts take turns on each node, so a job that waits may do what it can. The last ones need a place.
  if (!shares.empty() && (job_.has_place || !job_.blocked.empty())) start_sorts(std::move(shares));
}

void Sourcing::start_sorts(std::map<NodeId, Ids> shares) {
  uint64_t price_bytes = 0;
  uint64_t names_bytes = 0;
  for (const auto& [node, splits] : shares) {
    // Nodes that report in one by one get their first sorts late.
    if (generation_ < kFreeGenerations || (!splits_.shared() && !sorters_.contains(node))) {
      names_bytes += splits_.blank_names_bytes(node, splits);
    } else {
      price_bytes += price_bytes_of(splits_.sort_command(0, splits));
    }
  }
  price_bytes += names_bytes - std::min(names_bytes, free_names_bytes_);
  if (!job_.budget.pay(price_bytes)) {
    job_.short_of_bytes = true;
    if (sorts_.empty() && job_.blocked.empty()) job_.blocked = kUnpaid;
    return;
  }
  free_names_bytes_ -= std::min(names_bytes, free_names_bytes_);
  if (generation_++ == 0) began_ms_ = job_.now_ms();
  const bool sifts = can_sift(job_);
  for (auto& [node, splits] : shares) {
    sorters_.insert(node);
    // Ids of stages go by their number, so that a source set stays a few stretches long.
    const uint64_t source =
        source_id(job_.epoch, generation_ * (splits_.has_stages() ? kMostStages : 1), node);
    Sort& sort = sorts_[source] = {.splits = std::move(splits), .started_ms = job_.now_ms()};
    for (const uint64_t split : sort.splits) sort.weight += static_cast<double>(splits_.weight(split));
    // A later night's runs are not saved. After the plan, each further source costs a slice of every range.
    if (splits_.has_stages() && !job_.base && (!job_.plan || !job_.crashed.empty()))
      sort.stage_splits = (sort.splits.size() + kMostStages - 1) / kMostStages;
    send_sort(source, sifts);
  }
}

void Sourcing::send_sort(uint64_t source, bool sifts) {
  const Sort& sort = sorts_.at(source);
  NodeCommand& command = job_.commands.emplace_back(origin_of(source));
  command.settled = std::bind_front(&Sourcing::settle_sort, this, source);
  pb::SortSplits& order = *command.request.mutable_sort_splits() =
      splits_.sort_command(source, sort.splits, sort.stage_splits);
  if (sifts) order.set_sift_by_job(job_.record.base_job());
  order.set_reads_ranges_once(splits_.shared() && !order.secret().empty() && !sifts && !job_.doubts_ranges &&
                              !job_.plan);
  if (!sort.is_sequel) return;
  job_.budget.charge(price_bytes_of(order));
  // The stage before waits for this.
  pb::SharedPlan without_model;
  without_model.mutable_models();
  order.set_early_plan(job_.budget.pay(job_.early_plan.size()) ? job_.early_plan
                                                               : without_model.SerializeAsString());
}

// Returns false if the source has all of the sort's splits.
bool Sourcing::add_sequel(uint64_t source, Sort sort) {
  constexpr uint64_t kCreditPerStage = 2 << 20;  // which pays for the next one's command and debts
  const auto made = job_.files.sources.find(source);
  if (sort.stage_splits == 0 || made == job_.files.sources.end()) return false;
  const Ids taken = to_ids(made->second.splits());
  std::erase_if(sort.splits, [&](uint64_t split) { return std::ranges::binary_search(taken, split); });
  if (sort.splits.empty()) return false;
  if (made->second.prefix_credit() < kCreditPerStage) sort.stage_splits = 0;
  sort.is_sequel = true;
  sorts_[sequels_.emplace_back(source + source_id(0, 1, 0))] = std::move(sort);
  look_again();
  return true;
}

void Sourcing::send_sequels() {
  for (const uint64_t source : job_.early_plan.empty() ? Ids() : std::exchange(sequels_, {})) {
    if (!job_.world.up(origin_of(source))) sorts_.erase(source);
    if (sorts_.contains(source)) send_sort(source, false);
  }
}

void Sourcing::settle_sort(uint64_t source, const Outcome& outcome) {
  const auto entry = sorts_.extract(source);
  if (!entry) return;  // it was called off
  const Sort& sort = entry.mapped();
  if (splits_.shared() && outcome.error && outcome.error->fault() == Fault::kBadInput &&
      !job_.failed_readers.note_sort(origin_of(source), sort.splits)) {
    job_.disturbed = true;
    return look_again();
  }
  job_.note_failure(outcome, origin_of(source), failures_[sort.splits.front()]);
  if (outcome.error || add_sequel(source, sort)) return;
  const int64_t took_ms = job_.now_ms() - sort.started_ms;
  job_.sort_ms.try_emplace(origin_of(source), took_ms);
  const bool most_are_done = ms_per_weight_.size() > sorts_.size();
  const bool is_late =
      most_are_done && !job_.disturbed &&
      took_ms > std::lround(1.5 * usual_ms_per_weight() * sort.weight) + heartbeat_ms(job_.nodes());
  if (is_late) late_sources_.insert(source);
  job_.picker.note_late(origin_of(source),
                        job_.now_ms() + (is_late ? 3 * overdue_limit_ms(job_.nodes()) : 0));
  ms_per_weight_.insert(std::ranges::upper_bound(ms_per_weight_, static_cast<double>(took_ms) / sort.weight),
                        static_cast<double>(took_ms) / sort.weight);
}

double Sourcing::usual_ms_per_weight() const { return ms_per_weight_.at(ms_per_weight_.size() / 2); }

// The sources whose sorts take far longer than the rest did, once few are left.
Ids Sourcing::late_sorts() const {
  if (ms_per_weight_.size() < 3 * sorts_.size() || sorts_.empty()) return {};
  Ids late;
  for (const auto& [source, sort] : sorts_) {
    const int64_t limit_ms =
        static_cast<int64_t>(2 * usual_ms_per_weight() * sort.weight) + (silence_limit_ms(job_.nodes()) / 2);
    if (job_.now_ms() - sort.started_ms > limit_ms) late.push_back(source);
  }
  return late;
}

// Others race the late sorts, if they can read their splits.
void Sourcing::mark_overdue() {
  if (splits_.local() || (job_.crashed.empty() && generation_ >= kFreeGenerations)) return;
  // One race at a time: if the racers are as slow, the input is to blame.
  if (std::ranges::any_of(sorts_, [](const auto& entry) { return entry.second.overdue; })) return;
  for (const uint64_t source : late_sorts()) {
    Sort& sort = sorts_.at(source);
    sort.overdue = splits_.shared() || std::ranges::all_of(sort.splits, [&](uint64_t split) {
                     return other_holder(split, origin_of(source)).has_value();
                   });
  }
}

std::set<NodeId> Sourcing::sorters(bool late) const {
  std::set<NodeId> nodes;
  for (const uint64_t source : late_sorts()) nodes.insert(origin_of(source));
  for (const auto& [source, sort] : sorts_) {
    if (!late || sort.overdue) nodes.insert(origin_of(source));
  }
  return nodes;
}

// A machine that was slow to read will be slow to sort, and no range can end before it has. So it does
// nothing else until then.
void Sourcing::hold_back_late_sorters() {
  std::erase_if(late_sources_, [&](uint64_t source) {
    const auto found = job_.files.sources.find(source);
    return found == job_.files.sources.end() || !found->second.open();
  });
  for (const uint64_t source : late_sources_)
    job_.picker.note_late(origin_of(source), job_.now_ms() + (2 * survey_ms(job_.nodes())));
}

void Sourcing::sync_sources() {
  if (job_.may_use_base()) return;
  for (const auto& [source, metadata] : job_.files.sources) {
    const NodeId origin = origin_of(source);
    if (metadata.durable() || !job_.world.up(origin) || job_.now_ms() < syncs_[source].due_ms) continue;
    syncs_[source].due_ms = INT64_MAX;
    NodeCommand& command = job_.commands.emplace_back(origin);
    *command.request.mutable_sync_source() = file_name(job_.record.id(), pb::KIND_SOURCE, source);
    command.settled = std::bind_front(&Sourcing::settle_sync, this, source);
  }
}

// A node that is short of descriptors or memory may soon have them again. If it does not, recovery files take
// the place of its runs. So only a disk's failures are counted, and the others get the job's patience.
void Sourcing::settle_sync(uint64_t source, const Outcome& outcome) {
  const NodeId origin = origin_of(source);
  unsigned uncounted = 0;
  const bool may_pass = outcome.error && outcome.error->fault() == Fault::kFailed;
  job_.note_failure(outcome, origin, may_pass ? uncounted : failures_[splits_.count() + origin]);
  if (outcome.error) job_.budget.charge(PlanBudget::kTaskBytes);  // the failures are few before the job fails
  if (!may_pass) return void(syncs_.erase(source));
  Sync& sync = syncs_[source];
  if (sync.failures == 0) sync.failing_since_ms = job_.now_ms();
  sync.due_ms = job_.now_ms() + (int64_t{500} << std::min(sync.failures++, 6U));
  if (job_.failure.empty() && job_.out_of_patience(sync.failing_since_ms))
    job_.failure = outcome.error->what();
}

// After a race or under a new leader there may be two ways to cover the input, and a switch would cost bytes.
void Sourcing::note_spare_sources(SourceSet& source_set) const {
  source_set.spare.clear();
  for (const auto& [source, metadata] : job_.files.sources) {
    if (metadata.input().totals().keys() == 0 || std::ranges::binary_search(source_set.sources, source))
      continue;
    const NodeId origin = origin_of(source);
    const bool may_return = !job_.world.up(origin) && (job_.expects_return || job_.awaited.contains(origin));
    if (readable(source) || may_return) source_set.spare.push_back(source);
  }
}

void Sourcing::advance(bool wanted) {
  look(wanted);
  if (std::exchange(has_looked_, false) && job_.follows_sources()) {
    if (source_set_) note_spare_sources(*source_set_);
    if (ready_) note_spare_sources(*ready_);
  }
  send_sequels();
}

void Sourcing::look(bool wanted) {
  // Each look costs a pass over all sources, and while a large cluster sorts they arrive by the thousand.
  uint64_t chunks_version = 0;
  for (const LoadedInput& load : job_.loads) chunks_version += load.files->inputs_version;
  const std::tuple versions(job_.world.version, job_.files.inputs_version, chunks_version,
                            job_.input.listings_size());
  const bool changed = versions != seen_versions_ && (source_set_ || sorts_.size() < 16);
  if (!changed && job_.now_ms() < next_look_ms_) return;
  seen_versions_ = versions;
  has_looked_ = true;
  next_look_ms_ = job_.now_ms() + survey_ms(job_.nodes());
  job_.blocked.clear();
  sync_sources();
  hold_back_late_sorters();
  // More sources cost more slices, so a job that is short of bytes goes back to its first ones if it can.
  if (source_set_ && generation_ > 1 && job_.budget.surplus_bytes() < 0) {
    Cover first = cover(false);
    if (first.splits == splits_.count() && first.sources.size() < members_.size())
      adopt(std::move(first.sources));
  }
  if (source_set_ && std::ranges::all_of(members_, [&](uint64_t source) { return readable(source); })) {
    if (source_set_->is_open) source_set_ = line_up(members_);
    return;
  }
  job_.disturbed |= source_set_.has_value();
  source_set_.reset();
  ready_.reset();

  Cover newest = cover(true);
  Cover best = newest.splits == splits_.count() ? newest : cover(false);
  splits_sorted_ = std::max(newest.splits, best.splits);
  if (best.splits == splits_.count()) {
    job_.lacks_removals = false;  // other sorts had them
    const bool is_fixed = job_.plan || splits_.count() == 0 || splits_.fixed(0);
    if (is_fixed && !join_sources(best.sources)) adopt(std::move(best.sources));
    return;
  }
  can_replace_ = true;
  for (uint64_t split = 0; split < splits_.count() && !splits_.shared(); ++split)
    can_replace_ &= newest.covered[split] || other_holder(split, kNoNode).has_value();
  if (wanted && job_.awaits_removals()) {
    job_.blocked = job_.describe_absent_removals();
  } else if (wanted && job_.awaited.empty()) {
    mark_overdue();
    assign(newest.covered);
  }
  if (newest.splits == 0 && !job_.plan) return;
  if (job_.follows_sources()) ready_ = line_up_partly(newest);
  // A leader that has taken over must price the job by the sources that it has seen, or else by the plan.
  if (members_.empty() && !(ready_ && job_.plan))
    job_.budget.set_sources(ready_ ? *ready_ : line_up_partly(newest), job_.shape(), {});
  for (const auto& [source, sort] : sorts_) {
    if (members_.empty() && mostly_read_ms_ && !job_.disturbed)
      job_.picker.note_late(origin_of(source), job_.now_ms() + (2 * survey_ms(job_.nodes())));
  }
}

}  // namespace prefixsort
