#include "client/reading/copy_call.h"

#include <algorithm>
#include <random>

#include "base/clock.h"
#include "catalog/clock_witness.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr int64_t kReplyTimeoutMs = 30'000;
constexpr int64_t kArrivingAfterMs = 40'000;  // a call outlives its timeout only while bytes keep coming
constexpr int64_t kLocateEveryMs = 250;
constexpr int64_t kLocateAfterMs =
    1'000;  // holders that are only busy must not bring their load to the leader
constexpr int64_t kUnreadableLimitMs = 15'000;
constexpr int64_t kSilenceLimitMs = 60'000;
constexpr int64_t kRebuildLimitMs = 1'800'000;
constexpr int64_t kLeastOverdueMs = 400;
constexpr uint32_t kHedgeBytes = 64 << 10;

// The first holder is likelier to have the file in its cache, so a later one must be much quicker. One
// that is untried gets its turn when the first keeps losing hedges or is slow in itself.
bool is_worth_leaving(double delay, double later_delay) {
  constexpr double kQuickMsPerByte = 1e-4;
  constexpr double kMuchQuicker = 4;
  return delay > kQuickMsPerByte && delay / kMuchQuicker > later_delay;
}

}  // namespace

CopyCall::CopyCall(OpenTable& table, size_t range, pb::Request request, NodeId only_holder)
    : table_(table), range_(range), request_(std::move(request)), only_holder_(only_holder) {
  NodeId first = only_holder;
  if (DirectLines* lines = table.client().lines();
      lines != nullptr && first == kNoNode && request_.read_blocks().has_key()) {
    direct_.emplace(*lines);
    request_.mutable_read_blocks()->set_wants_clock(true);
    made_us_ = steady_us();
    first = choose_for_lookup();
  } else {
    calls_.emplace(table.client().network(), [] {});
  }
  first == kNoNode ? void(ask_another()) : ask(first);
}

// At random, so that a busy key uses both copies.
NodeId CopyCall::choose_for_lookup() {
  thread_local std::minstd_rand random(random_id());
  const auto& holders = table_.range(range_).holders();
  DirectLines& lines = *table_.client().lines();
  if (const NodeId self = table_.client().host()->self;
      std::ranges::count(holders, self) > 0 && !lines.is_suspect(self))
    return self;
  for (size_t left = holders.size(), first = random(); left > 0; --left) {
    if (const NodeId holder = holders[static_cast<int>((first + left) % holders.size())];
        !lines.is_suspect(holder))
      return holder;
  }
  return kNoNode;
}

std::optional<Calls::Finished> CopyCall::next_within(int64_t wait_ms) {
  if (calls_) return calls_->next_within(wait_ms);
  if (auto own = std::exchange(own_answer_, std::nullopt))
    return Calls::Finished{table_.client().host()->self, {.body = *std::move(own)}};
  std::optional<Reply> reply = direct_ ? direct_->next_within(wait_ms) : std::nullopt;
  if (reply && !reply->error) take_clock(reply->from.node, reply->body);
  return reply ? std::optional(Calls::Finished{reply->from.node, *std::move(reply)}) : std::nullopt;
}

void CopyCall::take_clock(NodeId holder, std::string& reply) const {
  const ClusterClient& client = table_.client();
  const size_t page_bytes = reply.size() - std::min(reply.size(), kClockReadingBytes);
  if (client.machine_name(holder) != client.machine_name(client.host()->self))
    client.host()->witnesses->note(holder, std::string_view(reply).substr(page_bytes), made_us_);
  reply.resize(page_bytes);
}

void CopyCall::start_waiting(int64_t hedge_ms) {
  started_ms_ = last_rebuilding_ms_ = last_readable_ms_ = steady_ms();
  for (auto& [holder, since_ms] : asked_ms_) since_ms = started_ms_;
  next_try_ms_ = started_ms_ + (asked_ms_.empty() ? 0
                                : direct_         ? table_.client().lines()->hedge_ms()
                                                  : hedge_ms);
  overdue_ms_ = started_ms_ + std::max(hedge_ms, kLeastOverdueMs);
}

bool CopyCall::poll(const Accept& accept, int64_t wait_ms) {
  if (only_holder_ != kNoNode && calls_) {
    Calls::Finished finished = calls_->next_success();
    accept(finished.reply.body);
    return true;
  }
  if (auto finished = next_within(std::clamp<int64_t>(next_try_ms_ - steady_ms(), 0, wait_ms))) {
    if (take(*finished, accept)) return true;
    // The view may be from before a repair, so the next poll asks where the range is now.
    if (!ask_another() && asked_ms_.empty() && !std::exchange(has_run_out_, true)) {
      next_try_ms_ = 0;
      return false;
    }
  } else if (steady_ms() < next_try_ms_) {
    return false;
  } else if (!ask_another() && (asked_ms_.empty() || steady_ms() - started_ms_ >= kLocateAfterMs)) {
    look_for_copies(wait_ms > 0);
  }
  next_try_ms_ = steady_ms() + kLocateEveryMs;
  return false;
}

bool CopyCall::wants_spread_copy() const {
  const auto is_overdue = [&](const auto& asked) {
    return steady_ms() >= overdue_ms_ || table_.delay_of(asked.first) == OpenTable::kNoAnswer;
  };
  return only_holder_ == kNoNode && std::ranges::all_of(asked_ms_, is_overdue) &&
         !table_.range(range_).recovery_holders().empty();
}

void CopyCall::concede() {
  for (const auto& [holder, since_ms] : asked_ms_) table_.record_delay(holder, OpenTable::kNoAnswer);
}

void CopyCall::ask(NodeId holder) {
  const auto aim = [&view = table_.range(range_)](auto& read) {
    *read.mutable_name() = view.segment();
    read.set_digest(view.totals().digest());
  };
  if (request_.has_read_blocks()) {
    aim(*request_.mutable_read_blocks());
  } else if (request_.has_read_changes()) {
    aim(*request_.mutable_read_changes());
  } else {
    aim(*request_.mutable_read_parts());
  }
  // A hedge usually loses.
  if (!asked_ms_.empty() && request_.has_read_blocks())
    request_.mutable_read_blocks()->set_max_bytes(std::min(request_.read_blocks().max_bytes(), kHedgeBytes));
  asked_ms_[holder] = steady_ms();
  if (calls_) return calls_->start(holder, holder, request_, {.timeout_ms = kReplyTimeoutMs});
  // If it needs the disk, it goes by the socket like any other, so that a disk which hangs can be hedged.
  const HostNode& host = *table_.client().host();
  if (holder == host.self) own_answer_ = host.read_cached(request_.read_blocks());
  if (direct_ && !own_answer_) direct_->start(holder, request_.SerializeAsString());
}

bool CopyCall::ask_another() {
  const pb::RangeView view = table_.range(range_);
  NodeId best = kNoNode;
  for (const NodeId holder : view.holders()) {
    if (asked_ms_.contains(holder) || failed_.contains(holder)) continue;
    if (best == kNoNode || is_worth_leaving(table_.delay_of(best), table_.delay_of(holder))) best = holder;
  }
  if (best != kNoNode) ask(best);
  return best != kNoNode;
}

bool CopyCall::take(Calls::Finished& finished, const Accept& accept) {
  const auto holder = static_cast<NodeId>(finished.tag);
  const int64_t now_ms = steady_ms();
  // The wait for a short reply, such as a range's last, is a round trip and says little of the rate.
  const size_t reply_bytes = std::max<size_t>(finished.reply.body.size(), 256 << 10);
  try {
    if (finished.reply.error) throw Error(*finished.reply.error);
    accept(finished.reply.body);
  } catch (const Error& error) {
    // Bytes were coming until it broke, so the silence begins only now.
    if (finished.reply.outage == Outage::kBreak && now_ms - asked_ms_[holder] > kArrivingAfterMs)
      last_rebuilding_ms_ = now_ms;
    note_failure(holder, error);
    return false;
  }
  // The losers of a hedge are charged too, a little more than they have cost so far.
  for (const auto& [node, since_ms] : asked_ms_) {
    const int64_t waited_ms = now_ms - since_ms + (node == holder ? 0 : kLeastHedgeMs);
    table_.record_delay(node, static_cast<double>(waited_ms) / static_cast<double>(reply_bytes));
  }
  return true;
}

void CopyCall::note_failure(NodeId holder, const Error& error) {
  asked_ms_.erase(holder);
  failed_.insert(holder);
  table_.record_delay(holder, OpenTable::kNoAnswer);
  trouble_ = error.what();
  if (error.fault() != Fault::kCorrupt) return;
  // If the node finds its file damaged, it drops it, and the leader has it rebuilt.
  pb::Request check;
  *check.mutable_check_file() = table_.range(range_).segment();
  table_.client().network().call(holder, check.SerializeAsString(), {}, [](const Reply&) {});
}

void CopyCall::look_for_copies(bool may_wait) {
  const bool located = (may_wait || !table_.client().has_stand_in()) && table_.locate(range_);
  const pb::RangeView view = table_.range(range_);
  const int64_t now_ms = steady_ms();
  const auto is_known = [&](NodeId holder) { return table_.client().knows(holder); };
  const bool has_moved = !view.holders().empty() && std::ranges::none_of(view.holders(), is_known);
  if (!view.unreadable() && !has_moved) last_readable_ms_ = now_ms;
  if (located && view.holders().empty()) last_rebuilding_ms_ = now_ms;
  if (now_ms - last_readable_ms_ > kUnreadableLimitMs) {
    if (has_moved) {
      fail(Fault::kUnreachable, "{} is on nodes that {} lacks; fetch the current cluster file",
           table_.describe(range_), table_.client().cluster().path.string());
    }
    fail(Fault::kUnreachable,
         "cannot read {}: too many of its copies are away or damaged; bring back the nodes that `prefixsort "
         "cluster status` shows as down",
         table_.describe(range_));
  }
  const auto is_arriving = [&](const auto& asked) { return now_ms - asked.second > kArrivingAfterMs; };
  const bool is_silent =
      now_ms - last_rebuilding_ms_ > kSilenceLimitMs && std::ranges::none_of(asked_ms_, is_arriving);
  if (is_silent || now_ms - started_ms_ > kRebuildLimitMs) {
    fail(Fault::kUnreachable, "cannot read {} ({}); see `prefixsort cluster status`", table_.describe(range_),
         trouble_);
  }
  failed_.clear();
  ask_another();
}

}  // namespace prefixsort
