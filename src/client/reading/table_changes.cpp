#include "client/reading/table_changes.h"

#include "client/reading/line_buffer.h"
#include "client/takedowns.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// Steps through a version's ranges, the empty ones too.
class RangeWalk {
 public:
  explicit RangeWalk(const OpenTable& table) : table_(table), splitters_(table.splitters()) {}

  std::optional<size_t> position() const {
    const bool is_open = opened_ < table_.ranges() &&
                         (table_.ranges() > splitters_.size() || table_.range(opened_).range() == number_);
    return is_open ? std::optional(opened_) : std::nullopt;
  }
  std::optional<std::string> end() const {
    return number_ < splitters_.size() ? std::optional(splitters_.key(number_)) : std::nullopt;
  }
  void leave_at(const std::string& key) {
    if (end() != key) return;
    if (position()) ++opened_;
    ++number_;
  }

 private:
  const OpenTable& table_;
  KeyList splitters_;
  size_t number_ = 0;
  size_t opened_ = 0;
};

}  // namespace

TableChanges::TableChanges(ClusterClient& client, const std::string& before, const std::string& after,
                           const ReadWatcher& watcher)
    : before_(client, before, KeyBounds{}, std::nullopt, watcher, OpenTable::Purpose::kCompare),
      after_(client, after, KeyBounds{}, std::nullopt, watcher, OpenTable::Purpose::kCompare) {}

// After both were opened, so that none falls between this answer and one from the second version on.
void TableChanges::add_takedowns(bool may_list, const std::vector<std::string>& permitted) {
  if (before_.summary().name() != after_.summary().name()) return;
  pb::Request request;
  request.mutable_takedown()->set_table(before_.summary().name());
  request.mutable_takedown()->set_since_job(before_.summary().job());
  request.mutable_takedown()->mutable_permitted()->Assign(permitted.begin(), permitted.end());
  std::set<std::string> bare;
  for (const auto changes = after_.client().ask<pb::TakedownList>(request, {.takes_stand_in = true});
       const pb::Takedown& change : changes.takedowns()) {
    Json json = {{"event", change.lifted_unix_ms() == 0 ? "takedown" : "lift"}};
    if (may_list && change.id() != 0) {
      json.update(takedown_json(change));
      json.erase("state");
      if (change.added_unix_ms() == 0) json = {{"event", json["event"]}, {"id", json["id"]}};
    } else if (!bare.insert(json["event"]).second) {
      continue;
    }
    takedown_lines_ += "!\t" + to_text(json, -1);
  }
}

pb::TableSummary TableChanges::summary() const {
  pb::TableSummary both = after_.summary();
  if (!takedown_lines_.empty()) both.set_job(checksum(takedown_lines_, both.job()));
  both.set_job(
      checksum(fmt::format("{} {}", before_.summary().job(), before_.summary().takedowns()), both.job()));
  // Even a takedown that a version has applied hides keys of the other.
  for (const OpenTable* one : {&before_, &after_})
    both.set_job(checksum(one->taken_down_offer().SerializeAsString(), both.job()));
  return both;
}

void TableChanges::write_lines(const WriteLines& write, const std::function<void(uint64_t)>& count_read) {
  TakedownGuard guard(takedown_watches(), kKeyColumn);
  LineBuffer lines(LineBuffer::kPieceBytes, [&](std::string_view piece) { guard.write_lines(piece, write); });
  HiddenKeyMatcher hidden_before(before_.taken_down(), "");
  HiddenKeyMatcher hidden_after(after_.taken_down(), "");
  Totals totals = to_totals(before_.summary().totals());
  uint64_t passed_bytes = 0;
  std::string line;
  read([&](const KeyChange& change) {
    if (change.copies != 0) totals.add(change.key, static_cast<uint64_t>(change.copies));  // which wraps
    if (change.copies == 0 || hidden_before.matches(change.key) || hidden_after.matches(change.key)) {
      passed_bytes += change.key.size() + 1;
      if (passed_bytes >= LineBuffer::kPieceBytes) count_read(std::exchange(passed_bytes, 0));
      return;
    }
    line.assign(change.copies > 0 ? "+\t" : "-\t").append(change.key);
    lines.add(line, std::abs(change.copies));
  });
  if (totals != to_totals(after_.summary().totals())) {
    fail(Fault::kCorrupt, "the changes do not add up to {}@{}; run `prefixsort verify` on both versions",
         after_.summary().name(), after_.summary().version());
  }
  lines.flush();
  if (!takedown_lines_.empty()) write(takedown_lines_);
}

void TableChanges::read(const Take& take, const KeyBounds& bounds) {
  RangeWalk before(before_);
  RangeWalk after(after_);
  for (std::string from = bounds.from;;) {
    std::optional<std::string> to = before.end();
    if (const auto other = after.end(); other && (!to || *other < *to)) to = other;
    Span span{{from, to ? to : bounds.to}, before.position(), after.position()};
    if (!span.before || !span.after || !read_deltas(*span.before, *span.after, span.bounds, take))
      compare(span, take);
    if (!to) return;
    from = *to;
    before.leave_at(from);
    after.leave_at(from);
  }
}

bool TableChanges::read_deltas(size_t before, size_t after, KeyBounds& bounds, const Take& take) {
  const pb::RangeView old = before_.range(before);
  const pb::RangeView now = after_.range(after);
  if (to_key(old.segment()) == to_key(now.segment())) return true;
  if (std::ranges::find_first_of(now.holders(), old.holders()) == now.holders().end()) return false;
  pb::Request request;
  pb::ReadChanges& read = *request.mutable_read_changes();
  *read.mutable_before() = old.segment();
  read.set_before_digest(old.totals().digest());
  read.set_max_bytes(after_.client().read_budget().batch_bytes);
  while (!bounds.is_empty()) {
    *read.mutable_bounds() = Bounds{bounds.from, bounds.to}.to_message();
    CopyCall call(after_, after, request);
    call.start_waiting(CopyCall::kMostHedgeMs);
    pb::ChangePage page;
    while (!call.poll([&](const std::string& reply) { page = parse<pb::ChangePage>(reply); })) {
      after_.note_step(after);
      if (call.wants_spread_copy()) return false;
    }
    if (page.declined()) return false;
    NetChanges changes;
    changes.add<BlockCursor>(NetChanges::kAdded, page.added());
    changes.add<BlockCursor>(NetChanges::kRemoved, page.removed());
    while (changes.next()) take(changes.change());
    if (!page.has_last()) break;
    bounds.from = page.last() + '\0';
  }
  return true;
}

void TableChanges::compare(const Span& span, const Take& take) {
  NetChanges changes;
  const auto add = [&](int64_t sign, OpenTable& table, size_t range) {
    changes.add<TableCursor>(
        sign, table,
        ReadOptions{.slices = {table.whole(range)}, .bounds = span.bounds, .as_stored = true, .sharers = 2});
  };
  if (span.before) add(NetChanges::kRemoved, before_, *span.before);
  if (span.after) add(NetChanges::kAdded, after_, *span.after);
  while (changes.next()) take(changes.change());
}

}  // namespace prefixsort
