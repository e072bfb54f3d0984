#include "client/verify.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <thread>

#include "client/reading/table_cursor.h"
#include "client/tables.h"
#include "client/versions.h"
#include "load/stall_watch.h"
#include "protocol/ids.h"
#include "protocol/names.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr size_t kThreads = 16;

struct Edges {
  std::string first_key;
  std::string last_key;
};

// Holds a stream of keys to the sizes that a copy lists for its parts.
class PartCheck {
 public:
  explicit PartCheck(std::vector<Part> parts) : parts_(std::move(parts)) {}

  void add(const Entry& entry) {
    for (uint64_t left = entry.count; left > 0;) {
      const Part& part = parts_.at(at_);
      const uint64_t count = std::min(left, part.slice.end - ordinal_);
      left -= count;
      ordinal_ += count;
      bytes_ += count * (entry.key.size() + 1);
      if (ordinal_ < part.slice.end) return;
      if (bytes_ != part.bytes) {
        fail(Fault::kCorrupt, "part {} holds {} bytes, but lists {}", part.number, bytes_, part.bytes);
      }
      bytes_ = 0;
      ++at_;
    }
  }

 private:
  std::vector<Part> parts_;
  size_t at_ = 0;
  uint64_t ordinal_ = 0;
  uint64_t bytes_ = 0;
};

// The segments that have been read, which versions share. Each has its edges if it had a good copy.
using ReadSegments = std::map<FileKey, std::optional<Edges>>;

// For one version.
class Verifier {
 public:
  Verifier(ClusterClient& client, const std::string& name, ReadSegments& segments)
      : client_(client), table_(client, name, std::nullopt) {
    for (size_t range = 0; range < table_.ranges(); ++range) {
      const auto [segment, is_new] = segments.try_emplace(to_key(table_.range(range).segment()));
      edges_.push_back(&segment->second);
      is_new_.push_back(is_new);
    }
    verdict_.table = table_.summary();
  }

  Verdict run(const std::function<void(uint64_t, uint64_t)>& progress) {
    std::atomic<uint64_t> done_bytes = 0;
    Crew().share(table_.ranges(), kThreads, [&](size_t range) {
      if (is_new_[range]) verify_range(range);
      progress(done_bytes += table_.range(range).totals().bytes(), verdict_.table.totals().bytes());
    });
    Crew().share(table_.spread_copy().size(), kThreads,
                 [&](size_t file) { verify_spread_file(table_.spread_copy()[static_cast<int>(file)]); });
    check_whole();
    std::ranges::sort(verdict_.damage);
    std::ranges::sort(verdict_.unread);
    std::ranges::sort(verdict_.warnings);
    return verdict_;
  }

 private:
  void verify_range(size_t range) {
    const pb::RangeView view = table_.range(range);
    for (const NodeId holder : view.holders()) {
      const auto where = fmt::format("{} on {}", table_.describe(range), client_.node_name(holder));
      record(where, verdict_.good_copies, [&] {
        check_copy(range, holder);
        *edges_[range] = read_copy(range, holder);
      });
    }
    if (*edges_[range]) return;
    try {
      *edges_[range] = read_copy(range, kNoNode);  // the spread copy, or a rebuilt one
      const std::lock_guard lock(mutex_);
      ++verdict_.good_copies;
    } catch (const Error& error) {
      const std::lock_guard lock(mutex_);
      (error.fault() == Fault::kCorrupt ? verdict_.damage : verdict_.unread).emplace_back(error.what());
    }
  }

  void check_copy(size_t range, NodeId holder) try {
    check_file(holder, table_.range(range).segment());
  } catch (const Error& error) {
    if (error.fault() == Fault::kCorrupt || error.fault() == Fault::kMissing) await_unlisting(range, holder);
    throw;
  }

  // The leader hears of a file that was set aside with its node's next heartbeat. Until then, `ls` would
  // count a copy that `verify` has just found bad.
  void await_unlisting(size_t range, NodeId holder) {
    constexpr int64_t kMostMs = 5'000;
    for (const int64_t began_ms = steady_ms(); steady_ms() - began_ms < kMostMs && table_.locate(range);) {
      if (std::ranges::count(table_.range(range).holders(), holder) == 0) return;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      try {
        return check_file(holder, table_.range(range).segment());  // it has been repaired in place
      } catch (const Error& error) {
        if (error.fault() != Fault::kMissing) return;
      }
    }
  }

  void verify_spread_file(const pb::TableView::Placed& file) {
    const char* kind = file.name().kind() == pb::KIND_SOURCE ? "the runs" : "a recovery file";
    const auto where = fmt::format("{} of the spread copy on {}", kind, client_.node_name(file.node()));
    record(where, verdict_.good_spread_files, [&] {
      try {
        check_file(file.node(), file.name());
      } catch (const Error& error) {
        if (error.fault() != Fault::kMissing || is_still_needed(file)) throw;
      }
    });
  }

  // The spread copy is freed as soon as the mirror is whole, which may be during the check.
  bool is_still_needed(const pb::TableView::Placed& file) {
    const OpenTable now(client_, fmt::format("{}@{}", verdict_.table.name(), verdict_.table.version()),
                        std::nullopt);
    return std::ranges::any_of(now.spread_copy(), [&](const pb::TableView::Placed& other) {
      return other.SerializeAsString() == file.SerializeAsString();
    });
  }

  void record(const std::string& where, uint64_t& successes, const std::function<void()>& check) {
    try {
      check();
      const std::lock_guard lock(mutex_);
      ++successes;
    } catch (const Error& error) {
      const std::lock_guard lock(mutex_);
      if (error.fault() == Fault::kCorrupt || error.fault() == Fault::kDisk) {
        verdict_.damage.push_back(fmt::format("damage in {}: {}", where, error.what()));
      } else {
        verdict_.warnings.push_back(fmt::format("could not check {}: {}", where, error.what()));
      }
    }
  }

  void check_file(NodeId node, const pb::FileName& name) {
    pb::Request request;
    *request.mutable_check_file() = name;
    StallWatch stalls(client_.network(), {node});
    stalls.needs.set_disk(true);
    Calls calls(client_.network(), [&] { stalls.check(); });
    calls.start(0, node, request, {});
    calls.next_success();
  }

  // The cursor checks the count and the digest.
  Edges read_copy(size_t range, NodeId holder) {
    PartCheck parts(read_parts(table_, range, holder));
    TableCursor cursor(table_, {.slices = {table_.whole(range)}, .only_holder = holder, .as_stored = true});
    Edges edges;
    for (bool first = true; cursor.next(); first = false) {
      const std::string_view key = cursor.entry().key;
      if (first) edges.first_key = key;
      if (!first && key <= edges.last_key) fail(Fault::kCorrupt, "keys are out of order");
      edges.last_key = key;
      parts.add(cursor.entry());
    }
    return edges;
  }

  void check_whole() {
    Totals totals;
    uint64_t parts = 0;
    for (size_t range = 0; range < table_.ranges(); ++range) {
      const pb::RangeView view = table_.range(range);
      if (view.first_part() != parts) verdict_.damage.push_back(table_.describe(range) + ": misnumbered");
      totals += to_totals(view.totals());
      parts += view.parts();
      if (range == 0) continue;
      const std::optional<Edges>& before = *edges_[range - 1];
      const std::optional<Edges>& after = *edges_[range];
      if (before && after && before->last_key >= after->first_key) {
        verdict_.damage.push_back(table_.describe(range) + ": out of order with the part before");
      }
    }
    if (totals != to_totals(verdict_.table.totals()) || parts != verdict_.table.parts()) {
      verdict_.damage.emplace_back("the parts do not add up to the table that was committed");
    }
    if (verdict_.table.ranges_at_risk() == 0) return;
    verdict_.warnings.push_back(fmt::format(
        "copies are missing: {} of {} ranges would not survive the loss of one more machine. They "
        "are being repaired; see `prefixsort cluster status`",
        verdict_.table.ranges_at_risk(), table_.ranges()));
  }

  ClusterClient& client_;
  OpenTable table_;
  std::vector<std::optional<Edges>*> edges_;  // by range
  std::vector<bool> is_new_;
  std::mutex mutex_;
  Verdict verdict_;
};

std::set<uint64_t> kept_versions(ClusterClient& client, const std::string& table) try {
  std::set<uint64_t> numbers;
  for (const pb::VersionList list = list_versions(client, table); const auto& version : list.versions())
    numbers.insert(version.version());
  return numbers;
} catch (const Error& error) {
  if (error.fault() != Fault::kMissing) throw;
  return {};  // the table has just been removed
}

void add_other_version(const Verdict& other, Verdict& all) {
  ++all.other_versions;
  all.good_copies += other.good_copies;
  all.good_spread_files += other.good_spread_files;
  for (const auto list : {&Verdict::damage, &Verdict::unread, &Verdict::warnings}) {
    for (const std::string& line : other.*list)
      (all.*list).push_back(fmt::format("version {}: {}", other.table.version(), line));
  }
}

}  // namespace

Verdict verify_table(ClusterClient& client, const std::string& name,
                     const std::function<void(uint64_t, uint64_t)>& progress) {
  ReadSegments segments;
  Verdict verdict = Verifier(client, name, segments).run(progress);
  if (VersionName::parse(name).number != 0) return verdict;
  const std::string table = verdict.table.name();
  const std::set<uint64_t> numbers = kept_versions(client, table);
  for (const uint64_t number : numbers | std::views::reverse) {
    if (number == verdict.table.version()) continue;
    try {
      add_other_version(Verifier(client, fmt::format("{}@{}", table, number), segments).run(progress),
                        verdict);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing || kept_versions(client, table).contains(number)) throw;
    }
  }
  return verdict;
}

}  // namespace prefixsort
