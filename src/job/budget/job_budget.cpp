#include "job/budget/job_budget.h"

#include <algorithm>
#include <functional>

#include "exchange/owner/attempt_budget.h"
#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

constexpr int64_t kUsualSliceBytes = 700;  // its calls' framing
// Below this mean length, heads take most of what their prefixes earn.
constexpr uint64_t kShortPrefixBytes = 8;

constexpr int64_t as_signed(uint64_t number) { return static_cast<int64_t>(number); }
// The last eighth of the prefixes is in the planner's budget.
constexpr int64_t earnings_bytes(int64_t prefix_sum) { return prefix_sum / 8 * 15; }

}  // namespace

JobBudget::JobBudget(uint64_t nodes, bool inherited)
    : nodes_(as_signed(nodes)), audited_(!inherited), base_bytes_(nodes_ * PlanBudget::kNodeStartBytes) {}

void JobBudget::set_plan(const pb::Plan& plan) {
  invariant(ranges_.empty(), "a job has one plan");
  for (const uint32_t weight : plan.weights()) {
    ranges_.push_back({.weight = weight});
    raw_.weight += weight;
  }
  for (const uint64_t range : plan.base_credits().empty() ? Ids() : to_ids(plan.updates()))
    ranges_.at(range).unmoved_bytes =
        as_signed(unmoved_base_bytes(plan.base_credits().at(static_cast<int>(range))));
  prefix_credit_ = as_signed(plan.prefix_credit());
}

bool JobBudget::can_split(const Ids& split, uint64_t more_ranges, uint64_t other_bytes) const {
  uint64_t bytes = other_bytes;
  int64_t slices = 0;
  for (const uint64_t range : split) {
    bytes += ranges_.at(range).self_funded ? usual_bytes(static_cast<uint32_t>(range)) : 0;
    slices = std::max(slices, ranges_[range].slices);
  }
  return can_stake(bytes + (more_ranges * (command_bytes_ + (slices * (kSliceCostBytes + kHandshakeBytes)))));
}

void JobBudget::split(const pb::Plan& plan, const std::vector<uint32_t>& pieces) {
  invariant(pieces.size() == ranges_.size() && finished_.weight == 0, "ranges are split before any is done");
  std::vector<uint32_t> first;
  const std::vector<Range> earlier = std::exchange(ranges_, {});
  worth_bytes_ = wasted_bytes_ = raw_.weight = 0;
  for (size_t at = 0; at < earlier.size(); ++at) {
    first.push_back(static_cast<uint32_t>(ranges_.size()));
    for (uint32_t piece = 0; piece < pieces[at]; ++piece) {
      Range& range = ranges_.emplace_back(earlier[at]);
      raw_.weight += range.weight = plan.weights().at(static_cast<int>(ranges_.size()) - 1);
      if (pieces[at] > 1) range.wasted_bytes = 0;
      worth_bytes_ += worth_bytes(range);
      wasted_bytes_ += range.wasted_bytes;
    }
  }
  for (auto& [id, attempt] : attempts_) {
    attempt.pieces = pieces[attempt.range];
    attempt.range = first[attempt.range];
  }
}

void JobBudget::set_sources(const SourceSet& source_set, ClusterShape cluster,
                            const std::vector<uint32_t>& slices) {
  if (ranges_.empty()) {
    base_bytes_ = (nodes_ * PlanBudget::kNodeStartBytes) +
                  as_signed(4 * early_handshakes_bytes(source_set.prefix_credit));
    return;
  }
  invariant(slices.empty() || slices.size() == ranges_.size(), "each range has its count of slices");
  const PlanBudget prices(source_set, cluster);
  prefix_credit_ = std::max(prefix_credit_, as_signed(source_set.prefix_credit));
  base_bytes_ = prices.fixed_bytes() + (prefix_credit_ / 8);
  command_bytes_ = as_signed(prices.range_bytes());
  has_short_prefixes_ = source_set.prefix_credit < kShortPrefixBytes * source_set.input.totals().keys();
  raw_.bytes = as_signed(source_set.front_coded_bytes);
  worth_bytes_ = 0;
  uint64_t all_slices = 0;
  for (size_t range = 0; range < ranges_.size(); ++range) {
    all_slices += ranges_[range].slices = slices.empty() ? nodes_ : slices[range];
    worth_bytes_ += worth_bytes(ranges_[range]);
  }
  held_bytes_ = as_signed(prices.debt_bytes() + prices.handshakes_bytes(all_slices));
}

// What the range adds to the surplus. Until it is proven, its keys may only just pay for their heads.
int64_t JobBudget::worth_bytes(const Range& range) const {
  if (range.prefix_sum && !range.self_funded) return earnings_bytes(*range.prefix_sum);
  return range.wasted_bytes + range.unmoved_bytes - command_bytes_ -
         (range.slices * as_signed(kSliceCostBytes));
}

// What its keys have paid for or earned so far, which must be made good before they fund another attempt.
int64_t JobBudget::price_bytes(const Range& range, bool moves_base) const {
  return worth_bytes(range) -
         worth_bytes({.slices = range.slices, .unmoved_bytes = moves_base ? 0 : range.unmoved_bytes});
}

template <typename Change>
void JobBudget::change(uint32_t range, Change change) {
  worth_bytes_ -= worth_bytes(ranges_.at(range));
  wasted_bytes_ -= ranges_[range].wasted_bytes;
  change(ranges_[range]);
  if (ranges_[range].prefix_sum) ranges_[range].wasted_bytes = 0;
  wasted_bytes_ += ranges_[range].wasted_bytes;
  worth_bytes_ += worth_bytes(ranges_[range]);
}

void JobBudget::prove(const pb::SegmentMetadata& metadata) {
  if (ranges_.at(metadata.range()).prefix_sum) return;
  change(metadata.range(), [&](Range& range) {
    prefix_sum_ += range.prefix_sum.emplace(as_signed(metadata.prefix_sum()));
    finished_.bytes += as_signed(metadata.sort_bytes());
    finished_.weight += range.weight;
  });
}

int64_t JobBudget::surplus_bytes() const {
  if (lifted_) return kNoLimitBytes;
  return audited_ ? base_bytes_ - held_bytes_ + worth_bytes_ - spent_bytes_ : -1;
}

int64_t JobBudget::proven_bound_bytes() const {
  return base_bytes_ + earnings_bytes(std::max(prefix_credit_, prefix_sum_));
}

// Self-funded attempts have first call on the prefixes. While there is none, all that is proven can be spent.
int64_t JobBudget::spendable_bytes() const {
  if (self_funded_ > 0 || !audited_) return surplus_bytes();
  return std::max(surplus_bytes(), proven_bound_bytes() - spent_bytes_);
}

// Commands, audits and refused requests for funds are in no allowance, so each node and attempt keeps a fund.
bool JobBudget::can_stake(uint64_t bytes) const {
  const uint64_t funds = static_cast<uint64_t>(nodes_) + attempts_.size() + 1;
  return as_signed(bytes + (funds * PlanBudget::kNodeFundBytes)) + command_bytes_ <= surplus_bytes();
}

bool JobBudget::pay(uint64_t bytes) {
  if (bytes > 0 && as_signed(bytes) > spendable_bytes()) return false;
  overdrawn_ |= bytes > 0 && as_signed(bytes) > surplus_bytes();
  charge(bytes);
  return true;
}

void JobBudget::open(uint64_t id, const Attempt& attempt) {
  invariant(attempts_.emplace(id, attempt).second, "an attempt is opened once");
  opened_since_audit_.insert(id);
  if (attempt.prepaid) return;
  ++self_funded_;
  change(attempt.range, [&](Range& range) {
    invariant(!range.self_funded, "a range's keys pay for one attempt at a time");
    range.self_funded = true;
    range.wasted_bytes = 0;
    if (attempt.moves_base) range.unmoved_bytes = 0;
  });
}

void JobBudget::close(uint64_t id, int64_t wasted_bytes) {
  const Attempt attempt = attempts_.extract(id).mapped();
  most_at_risk_ = SIZE_MAX;
  if (attempt.prepaid) return;
  --self_funded_;
  for (uint32_t piece = 0; piece < attempt.pieces; ++piece) {
    change(attempt.range + piece, [&](Range& range) {
      range.self_funded = false;
      range.wasted_bytes = attempt.pieces == 1 ? std::max<int64_t>(0, wasted_bytes) : 0;
    });
  }
}

// The loss of an origin wastes all open attempts. It cannot be told from a cut, so the bound must pay for
// them, or the job waits. Each node may have one range in any case, which keeps the links busy.
bool JobBudget::may_risk_another() {
  constexpr size_t kLeastShare = 16;
  const size_t open = attempts_.size();
  if (lifted_ || !plans_for_loss_ || !has_short_prefixes_ ||
      open < std::max(static_cast<size_t>(nodes_), ranges_.size() / kLeastShare))
    return true;
  // With room to spare, for this attempt and for what the estimates miss.
  const Ids more(1 + (open / 2), 0);
  if (open < most_at_risk_ && can_waste(open_bytes(), more, static_cast<uint64_t>(nodes_) - 1, true))
    return true;
  most_at_risk_ = open;
  return false;
}

std::optional<pb::Funds> JobBudget::reserve(uint64_t attempt, uint32_t range, bool moves_base) {
  if (!may_risk_another()) return std::nullopt;
  const Range& now = ranges_.at(range);
  const int64_t its_price_bytes = price_bytes(now, moves_base);
  // Enough must be left for calls that fail.
  const int64_t floor_bytes = its_price_bytes > 0 ? nodes_ * as_signed(PlanBudget::kNodeFundBytes) / 2 : 0;
  if (!now.self_funded && its_price_bytes + floor_bytes <= surplus_bytes()) {
    open(attempt, {.range = range, .moves_base = moves_base});
    pb::Funds funds;
    funds.set_moves_base(moves_base);
    if (lifted_) funds.set_allowance_bytes(kNoLimitBytes);
    return funds;
  }
  // Spending beyond the surplus could leave no range able to fund itself.
  if (its_price_bytes == 0 && in_doubt()) return std::nullopt;
  // Attempts that ran out together would waste all that they had, so each leaves room for the others to grow.
  const bool measured = finished_.weight > 0;
  const int64_t wanted_bytes = as_signed(measured ? usual_bytes(range) : whole_bytes(range));
  const int64_t room_bytes = spendable_bytes() - (as_signed(attempts_.size()) * wanted_bytes / 4);
  if (!attempts_.empty() && wanted_bytes > room_bytes) return std::nullopt;
  const int64_t allowance_bytes = std::max(std::min(wanted_bytes, room_bytes / 2), kUsualSliceBytes);
  return reserve_prepaid(attempt, range, static_cast<uint64_t>(allowance_bytes));
}

std::optional<pb::Funds> JobBudget::reserve_prepaid(uint64_t attempt, uint32_t range,
                                                    uint64_t allowance_bytes) {
  // An owner closes its slices even if its allowance is spent.
  const int64_t overhead_bytes = command_bytes_ + (ranges_.at(range).slices * as_signed(call_cost_bytes(0)));
  if (!pay(allowance_bytes + static_cast<uint64_t>(overhead_bytes))) return std::nullopt;
  open(attempt, {range, true, as_signed(allowance_bytes) + overhead_bytes});
  pb::Funds funds;
  funds.set_prepaid(true);
  funds.set_allowance_bytes(allowance_bytes);
  return funds;
}

bool JobBudget::extend(uint64_t attempt, uint64_t bytes) {
  const auto found = attempts_.find(attempt);
  if (found == attempts_.end() || !pay(bytes)) return false;
  found->second.granted_bytes += as_signed(bytes);
  return true;
}

void JobBudget::settle(uint64_t attempt, const std::optional<pb::Spending>& spending) {
  const auto found = attempts_.find(attempt);
  invariant(found != attempts_.end() && !found->second.unheard, "only an open attempt is settled");
  found->second.unheard = !spending;
  if (!spending) return;
  const int64_t granted_bytes = found->second.granted_bytes;
  spent_bytes_ += as_signed(spending->sort_bytes()) + command_bytes_ - granted_bytes;
  guessed_bytes_ += as_signed(spending->sort_bytes()) - as_signed(spending->certain_bytes());
  close(attempt, as_signed(spending->certain_bytes()) - granted_bytes);
}

bool JobBudget::regain(uint64_t attempt) {
  const auto found = attempts_.find(attempt);
  const auto audited = attempts_at_audit_.find(attempt);
  if (found == attempts_.end() || (audited != attempts_at_audit_.end() && audited->second.unheard))
    return false;
  return std::exchange(found->second.unheard, false);
}

void JobBudget::begin_audit() {
  attempts_at_audit_ = attempts_;
  opened_since_audit_.clear();
  spent_at_audit_bytes_ = spent_bytes_;
  guessed_at_audit_bytes_ = guessed_bytes_;
}

bool JobBudget::needs_recount() const {
  const bool guessed_much = guessed_bytes_ > nodes_ * as_signed(PlanBudget::kNodeFundBytes);
  return attempts_.empty() && (in_doubt() || (surplus_bytes() < 0 && guessed_much));
}

std::set<uint64_t> JobBudget::end_audit(uint64_t sent_bytes, const std::vector<pb::RunningAttempt>& running,
                                        bool stale) {
  const int64_t priced_bytes = spent_bytes_;
  guessed_bytes_ -= guessed_at_audit_bytes_;
  spent_bytes_ += as_signed(sent_bytes) - spent_at_audit_bytes_;
  const size_t unheard = std::erase_if(attempts_at_audit_, [&](const auto& entry) {
    if (entry.second.unheard) close(entry.first, 0);
    return entry.second.unheard;
  });
  for (const auto& [id, attempt] : attempts_at_audit_) spent_bytes_ += attempt.granted_bytes;

  Rate begun;
  std::vector<const pb::RunningAttempt*> found;
  std::map<uint32_t, int64_t> regained;  // by range, if its own keys pay for one of those again
  for (const pb::RunningAttempt& one : running) {
    if (one.range() >= ranges_.size()) continue;
    const Range& range = ranges_[one.range()];
    const int64_t bytes = as_signed(one.certain_bytes());
    if (attempts_at_audit_.contains(one.attempt())) {
      spent_bytes_ -= bytes;  // they are in the nodes' counts, and will be again in its settlement
    } else if (!knows(one.attempt())) {
      found.push_back(&one);
      if (!one.prepaid() && !range.self_funded && price_bytes(range, one.moves_base()) == 0)
        regained.emplace(one.range(), bytes);
    }
    // Ties and slow origins have yet to add their part.
    begun.bytes += 3 * bytes / 2;
    begun.weight += bytes > 0 ? range.weight : 0;
  }
  // Attempts that have sent nothing yet may do so before they can be stopped.
  begun_ = begun.weight > 0 ? std::optional(begun) : std::nullopt;

  const bool inherited = !std::exchange(audited_, true);
  if (!stale && !inherited && unheard == 0 && found.empty())
    spent_bytes_ = std::min(spent_bytes_, priced_bytes);
  int64_t regained_bytes = 0;
  for (const auto& [range, bytes] : regained) regained_bytes += bytes;
  overdrawn_ &= surplus_bytes() + regained_bytes < 0;
  std::ranges::partition(found, std::not_fn(&pb::RunningAttempt::prepaid));
  std::set<uint64_t> resumed;
  for (const pb::RunningAttempt* one : found) {
    if (resume(*one, inherited)) resumed.insert(one->attempt());
  }
  const bool quiet = attempts_at_audit_.empty() && opened_since_audit_.empty();
  doubt_bytes_ = quiet ? 0 : std::max<int64_t>(0, doubt_bytes_ + spent_bytes_ - priced_bytes);
  return resumed;
}

// What was set aside for an attempt that was given up for lost may have been spent since.
bool JobBudget::resume(const pb::RunningAttempt& attempt, bool inherited) {
  const Range& range = ranges_[attempt.range()];
  const int64_t rest_bytes = as_signed(attempt.granted_bytes()) - as_signed(attempt.certain_bytes());
  const int64_t its_price_bytes = price_bytes(range, attempt.moves_base());
  if (attempt.prepaid()) {
    if (!inherited && rest_bytes > spendable_bytes()) return false;
    overdrawn_ |= !inherited && rest_bytes > surplus_bytes();
  } else if (range.self_funded ||
             (its_price_bytes == 0 ? overdrawn_ : its_price_bytes + rest_bytes > surplus_bytes())) {
    return false;
  }
  open(attempt.attempt(),
       {attempt.range(), attempt.prepaid(), as_signed(attempt.granted_bytes()), attempt.moves_base()});
  spent_bytes_ += rest_bytes;
  return true;
}

uint64_t JobBudget::usual_bytes(uint32_t range) const {
  return estimate_bytes(range, finished_.weight > 0 ? finished_ : begun_.value_or(raw_));
}

uint64_t JobBudget::estimate_bytes(uint32_t range, Rate rate) const {
  // A small range's weight rests on a few samples, and may be far too low.
  const int64_t weight = std::max(ranges_.at(range).weight, raw_.weight / std::ssize(ranges_));
  const double share = static_cast<double>(weight) / static_cast<double>(std::max<int64_t>(1, rate.weight));
  return static_cast<uint64_t>(share * static_cast<double>(rate.bytes)) +
         static_cast<uint64_t>(ranges_[range].slices * kUsualSliceBytes);
}

// What the self-funded attempts are likely to have cost when they end.
uint64_t JobBudget::open_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, attempt] : attempts_) bytes += attempt.prepaid ? 0 : usual_bytes(attempt.range);
  return bytes;
}

bool JobBudget::can_restart(const Ids& lost, uint64_t new_sources, bool may_overdraw) const {
  // Attempts that are stopped now do not add the half that an audit expects of them.
  const bool is_by_audit = finished_.weight == 0 && begun_.has_value();
  return can_waste(is_by_audit ? open_bytes() / 3 * 2 : open_bytes(), lost, new_sources, may_overdraw);
}

bool JobBudget::can_drop(double share, const Ids& stopped, uint64_t most_bytes, const Ids& lost,
                         uint64_t new_sources) const {
  auto bytes = static_cast<uint64_t>(share * static_cast<double>(open_bytes()));
  for (const uint64_t range : stopped) bytes += usual_bytes(static_cast<uint32_t>(range));
  return can_waste(std::min(bytes, most_bytes), lost, new_sources, false);
}

bool JobBudget::can_waste(uint64_t waste_bytes, const Ids& lost, uint64_t new_sources,
                          bool may_overdraw) const {
  if (lifted_ || !audited_ || command_bytes_ == 0) return lifted_;
  for (const uint64_t range : lost) waste_bytes += usual_bytes(static_cast<uint32_t>(range));
  uint64_t rest_bytes = 0;
  int64_t framing_bytes = 0;                                             // of that
  const uint64_t more_sources = std::max<uint64_t>(new_sources, 1) - 1;  // one takes the lost one's place
  uint64_t new_slices = lost.size() * more_sources;
  for (uint32_t range = 0; range < ranges_.size(); ++range) {
    if (ranges_[range].prefix_sum && !ranges_[range].self_funded) continue;
    rest_bytes += usual_bytes(range) + static_cast<uint64_t>(command_bytes_);
    framing_bytes += (ranges_[range].slices * kUsualSliceBytes) + command_bytes_;
    new_slices += more_sources;
  }
  const uint64_t worst_bytes = (more_sources * PlanBudget::kSourceDebtBytes) + (new_slices * kSliceCostBytes);
  if (as_signed(waste_bytes + (waste_bytes / 4) + worst_bytes) <= free_bytes()) return true;
  rest_bytes += new_slices * kUsualSliceBytes;
  // Prepaid attempts can go a few at a time, each on what those before it have proven.
  const int64_t left_bytes = proven_bound_bytes() - spent_bytes_ - (as_signed(waste_bytes) / 8 * 9);
  const double scale =
      finished_.weight > 0 ? static_cast<double>(raw_.weight) / static_cast<double>(finished_.weight) : 0;
  const auto likely_prefix_sum = static_cast<int64_t>(0.8 * scale * static_cast<double>(prefix_sum_));
  const int64_t unproven_bytes =
      earnings_bytes(std::max<int64_t>(0, likely_prefix_sum - std::max(prefix_credit_, prefix_sum_)));
  if (!may_overdraw || left_bytes < as_signed(std::min(rest_bytes, 3 * usual_bytes(0)))) return false;
  if (left_bytes + unproven_bytes >= as_signed(rest_bytes) / 4 * 5) return true;
  // Whatever the other ranges' keys earn, their heads cost no more than that, except for short keys' debts.
  const int64_t debt_bytes = held_bytes_ + as_signed(more_sources * PlanBudget::kSourceDebtBytes);
  framing_bytes += as_signed(new_slices) * kUsualSliceBytes;
  const int64_t unearned_bytes = earnings_bytes(std::max<int64_t>(0, prefix_credit_ - prefix_sum_));
  return left_bytes - unearned_bytes >= debt_bytes + (framing_bytes / 4 * 5);
}

}  // namespace prefixsort
