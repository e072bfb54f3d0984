#pragma once

#include "exchange/source_runs.h"
#include "strings/pair_merge.h"

namespace prefixsort {

// The keys that a job leaves out: --remove and --remove-prefix.
struct Removals {
  SourceRuns keys;
  SourceRuns prefixes;
};

// Tells which of some ascending keys are left out.
class RemovalFilter {
 public:
  // No key may be below `from`. The removals must outlive it.
  RemovalFilter(const Removals& removals, const std::string& from);

  bool removes(std::string_view key);

 private:
  SliceCursor keys_;
  SliceCursor prefixes_;
  bool has_key_;
  bool has_prefix_;
};

struct FilteredRun {
  Totals kept;
  Totals left_out;
  uint64_t prefix_credit = 0;
  uint64_t front_coded_bytes = 0;
};

// Writes the cursor's keys, none of which is below `from`, as a run of a source. `removals` may be null.
template <typename Cursor>
FilteredRun write_filtered_run(Cursor& keys, const Removals* removals, const std::string& from,
                               KeyFileWriter& out) {
  struct Kept {
    bool next() {
      while (keys.next()) {
        const Entry& entry = keys.entry();
        lcp.pass(entry.lcp);
        if (!filter || !filter->removes(entry.key)) {
          current = {entry.key, lcp.take(), entry.count};
          return true;
        }
        run.left_out.add(entry.key, entry.count);
      }
      return false;
    }
    const Entry& entry() const { return current; }

    Cursor& keys;
    std::optional<RemovalFilter> filter;
    FilteredRun run;
    SkippingLcp lcp;
    Entry current;
  } kept{keys};
  if (removals != nullptr) kept.filter.emplace(*removals, from);
  for_each_with_prefix(kept, [&](const Entry& entry, size_t prefix) {
    out.add(entry);
    kept.run.kept.add(entry.key, entry.count);
    kept.run.prefix_credit += prefix_credit_of(entry, prefix);
    return true;
  });
  out.finish();
  kept.run.front_coded_bytes = out.front_coded_bytes();
  return kept.run;
}

}  // namespace prefixsort
