#include "leader/planning/shared_survey.h"

#include <algorithm>
#include <ranges>

#include "base/disk_call.h"

namespace prefixsort {
namespace {

constexpr unsigned kPromptRounds = 3;  // arrivals and one stale machine may take so many
constexpr int64_t kLongestPauseMs = 32'000;
constexpr int64_t kSlowness = 8;  // a mount that is so much slower than most counts as hanging
constexpr int kMostHolders = 4;

}  // namespace

SharedSurvey::SharedSurvey(RunningJob& job, pb::ListInput request) : job_(job), request_(std::move(request)) {
  for (const uint64_t node : to_ids(job.record.objections().nodes())) {
    Witness& witness = witnesses_[job.world.machine(static_cast<NodeId>(node))];
    witness.node = static_cast<NodeId>(node);
    witness.has_objected = true;
    witness.differs_on = job.record.objections().differs_on();
  }
}

std::optional<pb::ListedInput> SharedSurvey::advance() {
  choose_witnesses();
  if (lister_ == nullptr && job_.now_ms() >= next_round_ms_) start_round();
  if (lister_ == nullptr) return std::nullopt;
  ask_witnesses();
  const auto is_due = [&](const Witness& one) { return is_awaited(one); };
  if (std::ranges::any_of(witnesses_ | std::views::values, is_due)) return std::nullopt;
  check_errors();
  if (list_) return judge();
  end_round(lister_->asked_ms ? job_.describe_hangs({lister_->node}) : lister_->error);
  return std::nullopt;
}

void SharedSurvey::choose_witnesses() {
  for (NodeId turn = 0; turn < job_.nodes(); ++turn) {
    const auto node = static_cast<NodeId>((job_.leader + turn) % job_.nodes());
    if (!may_object(node)) continue;
    Witness& witness = witnesses_[job_.world.machine(node)];
    const bool is_better =
        !may_object(witness.node) || (job_.world.keeps(node) && !job_.world.keeps(witness.node));
    if (!witness.asked_ms && is_better) witness.node = node;
    witness.counts |= job_.world.keeps(node);
  }
}

bool SharedSurvey::may_object(NodeId node) const {
  const std::vector<NodeConfig>& nodes = job_.context.host.cluster->nodes;
  return job_.world.up(node) && (node >= nodes.size() || !nodes[node].retired);
}

ptrdiff_t SharedSurvey::count_machines() const {
  return std::ranges::count_if(witnesses_ | std::views::values, &Witness::counts);
}

// What hangs on a node may be another job's mount, so each call gets a moment.
bool SharedSurvey::is_awaited(const Witness& witness) const {
  if (!witness.asked_ms || !job_.world.up(witness.node)) return false;
  const int64_t late_ms = job_.now_ms() - *witness.asked_ms - (kSlowness * usual_ms_);
  if (!is_usable(witness.node)) return late_ms < HangWatch::kFirstLimitMs / 10;
  return views_ < 2 || late_ms < HangWatch::kFirstLimitMs;
}

bool SharedSurvey::can_ask(const Witness& witness) const {
  return !witness.asked_ms && !witness.has_failed && may_object(witness.node);
}

void SharedSurvey::start_round() {
  const auto rank = [&](const Witness& one) {
    return std::tuple(!one.error.empty(), !is_usable(one.node),
                      -one.verdict.value_or(pb::ListedInput::AGREES), round_ < 2 ? 0 : one.lists,
                      one.node != job_.leader);
  };
  for (Witness& witness : witnesses_ | std::views::values) {
    witness.has_failed = false;
    if (!can_ask(witness) || !job_.world.keeps(witness.node)) continue;
    if (lister_ == nullptr || rank(witness) < rank(*lister_)) lister_ = &witness;
  }
  if (lister_ == nullptr) return;
  for (Witness& witness : witnesses_ | std::views::values) witness.verdict.reset();
  ++round_;
  ++lister_->lists;
  ask(*lister_, request_);
}

// The first round has no checks: its list may be older than a walk, and so lack what has just arrived.
void SharedSurvey::ask_witnesses() {
  pb::ListInput request;
  *request.mutable_patterns() = request_.patterns();
  for (Witness& witness : witnesses_ | std::views::values) {
    if (list_ && witness.fingerprint == list_->listing().fingerprint())
      witness.verdict = pb::ListedInput::AGREES;
    if (witness.verdict || !can_ask(witness) || (witness.fingerprint && (!list_ || round_ == 1))) continue;
    request.set_as_witness(!witness.fingerprint);
    request.clear_check();
    if (witness.fingerprint) *request.mutable_check() = list_->listing();
    ask(witness, request);
  }
}

void SharedSurvey::ask(Witness& witness, const pb::ListInput& list) {
  pb::Request request;
  *request.mutable_list_input() = list;
  witness.has_failed = !job_.pay_to_list(request.ByteSizeLong(), witness.calls++);
  if (witness.has_failed) return;
  witness.asked_ms = job_.now_ms();
  job_.call(witness.node, request, 0,
            std::bind_front(&SharedSurvey::take, this, std::ref(witness), list, round_));
}

void SharedSurvey::take(Witness& witness, const pb::ListInput& asked, unsigned round, const Reply& reply) {
  const int64_t took_ms = job_.now_ms() - std::exchange(witness.asked_ms, std::nullopt).value_or(0);
  job_.budget.charge(reply.body.size());
  if (reply.error) {
    witness.has_failed = true;
    witness.error = reply.error->fault() == Fault::kUnreachable ? "" : reply.error->what();
    return;
  }
  if (witness.counts) note_time(witness, took_ms);
  auto listed = parse<pb::ListedInput>(reply.body);
  witness.changes = listed.listing().changes();
  if (asked.has_check()) {
    if (round == round_) witness.verdict = listed.verdict();
    witness.differs_on = listed.differs_on();
    witness.has_objected = listed.verdict() == pb::ListedInput::OBJECTS;
    return;
  }
  views_ += witness.fingerprint || !witness.counts ? 0 : 1;
  witness.fingerprint = listed.listing().fingerprint();
  witness.error.clear();
  if (!listed.unmatched().empty())
    witness.error =
        fmt::format("no file matches {}; check the pattern and the nodes' input roots", listed.unmatched());
  else if (round == round_ && &witness == lister_)
    list_ = std::move(listed);
}

// Only machines that a list cannot do without set the pace, so crawling ones earn no time by their answers.
void SharedSurvey::note_time(Witness& witness, int64_t took_ms) {
  witness.longest_ms = std::max(witness.longest_ms.value_or(0), took_ms);
  std::vector<int64_t> times;
  for (const Witness& one : witnesses_ | std::views::values)
    if (one.longest_ms) times.push_back(*one.longest_ms);
  const auto usual = times.begin() + std::min(count_machines() / 2, std::ssize(times) - 1);
  std::ranges::nth_element(times, usual);
  usual_ms_ = *usual;
}

// Fewer may be at fault themselves, as with a broken mount or a stale key.
void SharedSurvey::check_errors() {
  const auto has_error = [](const Witness& one) { return one.counts && !one.error.empty(); };
  auto failed = witnesses_ | std::views::values | std::views::filter(has_error);
  if (2 * std::ranges::distance(failed) >= count_machines())
    throw Error(Fault::kBadInput, failed.front().error);
}

std::optional<pb::ListedInput> SharedSurvey::judge() {
  const auto name = [&](const Witness* one) { return job_.world.nodes.at(one->node).name; };
  std::vector<NodeId> agreed;
  std::set<NodeId> hung;
  size_t others = 0;
  bool has_copies = false;
  const Witness* differing = nullptr;
  const Witness* unheard = nullptr;
  for (Witness& one : witnesses_ | std::views::values) {
    // An objection stands until its machine takes it back.
    if (!one.verdict && one.has_objected) one.verdict = pb::ListedInput::OBJECTS;
    if (one.verdict == pb::ListedInput::AGREES) {
      if (one.counts) agreed.push_back(one.node);
      has_copies |= one.counts && one.changes != list_->listing().changes();
    } else if (one.verdict) {
      others += one.counts ? 1 : 0;
      if (differing == nullptr || one.verdict > differing->verdict) differing = &one;
    } else if (may_object(one.node)) {
      others += job_.world.keeps(one.node) ? 1 : 0;
      if (one.asked_ms)
        hung.insert(one.node);
      else if (one.error.empty() || !one.has_failed)
        unheard = &one;
    }
  }
  const bool has_enough = agreed.size() >= 2 && agreed.size() > others;
  if (differing != nullptr && (differing->verdict == pb::ListedInput::OBJECTS || !has_enough)) {
    end_round(fmt::format(
        "{} and {} differ on {}, and nothing proves which is right; check their mounts and caches, "
        "wait until the files are still, or use --local if each node has files of its own",
        name(lister_), name(differing), differing->differs_on));
  } else if (unheard != nullptr) {
    end_round(fmt::format("{} could not check the files that {} lists", name(unheard), name(lister_)));
  } else if (!has_enough) {
    end_round(fmt::format("too few other machines have seen the files that {} lists for {}; {}",
                          name(lister_), job_.record.spec().input(),
                          hung.empty() ? "check the nodes' mounts" : job_.describe_hangs(hung)));
  }
  if (!list_) return std::nullopt;
  pb::FileListing& listing = *list_->mutable_listing();
  listing.set_has_no_copies(!has_copies);
  for (const NodeId node : agreed) {
    if (node != listing.node() && listing.holders_size() < kMostHolders) listing.add_holders(node);
  }
  for (const Witness& one : witnesses_ | std::views::values) {
    const bool is_behind = one.verdict == pb::ListedInput::IS_BEHIND;
    if (one.counts && (is_behind || hung.contains(one.node))) job_.failed_readers.pass_over(one.node);
    if (is_behind) {
      job_.context.host.log("stale_view", "{} is behind {} on {}; check its mounts and caches", name(&one),
                            name(lister_), one.differs_on);
    }
  }
  return list_;
}

// For the next leader, to whom these machines may not answer.
void SharedSurvey::store_objections() {
  pb::JobRecord record = job_.context.records.job(job_.record.id());
  Ids objectors;
  for (const Witness& one : witnesses_ | std::views::values) {
    if (!one.has_objected) continue;
    objectors.push_back(one.node);
    record.mutable_objections()->set_differs_on(one.differs_on);
  }
  std::ranges::sort(objectors);
  if (objectors == to_ids(record.objections().nodes())) return;
  *record.mutable_objections()->mutable_nodes() = to_id_set(objectors);
  job_.budget.charge((record.ByteSizeLong() + PlanBudget::kTaskBytes) * (job_.keepers + 2));
  job_.context.records.write(Records::Change().put_job(record), job_.charge());
}

void SharedSurvey::end_round(const std::string& reason) {
  store_objections();
  const bool is_stuck = round_ >= kPromptRounds || lister_->asked_ms;
  if (is_stuck) job_.listing_awaits = reason.empty() ? "no node could be reached to list the input" : reason;
  if (round_ >= kPromptRounds)
    next_round_ms_ =
        job_.now_ms() + std::min(kLongestPauseMs, int64_t{250} << std::min(round_ - kPromptRounds, 8U));
  lister_ = nullptr;
  list_.reset();
}

}  // namespace prefixsort
