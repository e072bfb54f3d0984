#pragma once

#include "delta/hidden_keys.h"
#include "delta/hidden_urls.h"
#include "delta/marks.h"
#include "exchange/origin/source_runs.h"
#include "strings/pair_merge.h"

namespace prefixsort {

// Tells which of some ascending keys are among other ascending keys, or start with one of some prefixes.
template <typename Cursor>
class KeyMatcher {
 public:
  KeyMatcher(Cursor keys, Cursor prefixes) : keys_(std::move(keys)), prefixes_(std::move(prefixes)) {}

  bool has_prefix_of(std::string_view key) {
    // A prefix that is below a key and does not start it starts no later key either.
    for (; has_prefix_ && prefixes_.entry().key <= key; has_prefix_ = prefixes_.next()) {
      if (key.starts_with(prefixes_.entry().key)) return true;
    }
    return false;
  }
  // The first of its keys that is not below this one.
  std::optional<std::string_view> seek(std::string_view key) {
    while (has_key_ && keys_.entry().key < key) has_key_ = keys_.next();
    return has_key_ ? std::optional(keys_.entry().key) : std::nullopt;
  }
  bool matches(std::string_view key) { return has_prefix_of(key) || seek(key) == key; }
  // No key from `least` up to this one matches, or is one of its keys cut at a CR.
  std::optional<std::string_view> first_suspect(std::string_view least) {
    if (has_prefix_of(least)) return least;
    std::optional<std::string_view> key = seek(least);
    if (key) key = key->substr(0, key->find('\r', std::min(least.size(), common_prefix(least, *key) + 1)));
    return has_prefix_ && (!key || prefixes_.entry().key < *key) ? prefixes_.entry().key : key;
  }

 private:
  Cursor keys_;
  Cursor prefixes_;
  bool has_key_ = keys_.next();
  bool has_prefix_ = prefixes_.next();
};

// The hidden keys must outlive it.
class HiddenKeyMatcher {
 public:
  // For keys from this one on. Unless that is the first of all, no prefix may start another, so that only the
  // last one before it can matter.
  explicit HiddenKeyMatcher(const HiddenKeys& hidden, std::string_view from = "")
      : listed_(near(hidden.keys, from), near(hidden.prefixes, from)), urls_(hidden.urls, from) {}

  bool matches(std::string_view key) { return listed_.matches(key) || urls_.matches(key); }
  std::optional<std::string_view> first_suspect(std::string_view least);

 private:
  static KeyList::Cursor near(const KeyList& list, std::string_view from) {
    return {list,
            std::max<size_t>(list.count_while([&](std::string_view key) { return key < from; }), 1) - 1};
  }

  KeyMatcher<KeyList::Cursor> listed_;
  UrlMatcher urls_;
};

// Hashes let a listed key that is found in several places count once. They cost sorting bytes: 4 KB a node.
constexpr uint64_t kMostHashedKeys = 1000;

// The keys that a job leaves out: --remove, --remove-prefix and its table's takedowns.
struct Removals {
  SourceRuns keys;
  SourceRuns prefixes;
  HiddenKeys taken_down;
  bool hashes_matches = false;
};

// Tells which of some ascending and distinct keys are left out.
class RemovalFilter {
 public:
  // No key may be below `from`. The removals must outlive it, and so must any marks.
  RemovalFilter(const Removals& removals, const std::string& from, const Marks* marks = nullptr);

  bool removes(std::string_view key, uint64_t copies = 1);
  // For keys from `least` up to this one, `removes` would say no and note nothing. Calls must ascend too.
  std::optional<std::string_view> first_suspect(std::string_view least);
  const pb::Matches& matches() const { return matches_; }

 private:
  KeyMatcher<SliceCursor> listed_;
  std::optional<KeyMatcher<SliceCursor>> marked_;  // those behind a byte order mark, if there are any
  HiddenKeyMatcher taken_down_;
  const Marks* marks_;
  bool hashes_matches_;
  pb::Matches matches_;
};

struct FilteredRun {
  Totals kept;
  Totals left_out;
  pb::Matches matches;
  uint64_t prefix_credit = 0;
  uint64_t front_coded_bytes = 0;
};

// Calls `visit(entry, prefix)` for each key that stays. None is below `from`, and `removals` may be null.
template <typename Cursor, typename Visit>
FilteredRun for_each_kept(Cursor& keys, const Removals* removals, const std::string& from, Visit visit,
                          const Marks* marks = nullptr) {
  struct Kept {
    bool next() {
      while (keys.next()) {
        const Entry& entry = keys.entry();
        lcp.pass(entry.lcp);
        if (!filter || !filter->removes(entry.key, entry.count)) {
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
  if (removals != nullptr) kept.filter.emplace(*removals, from, marks);
  for_each_with_prefix(kept, [&](const Entry& entry, size_t prefix) {
    visit(entry, prefix);
    kept.run.kept.add(entry.key, entry.count);
    kept.run.prefix_credit += prefix_credit_of(entry, prefix);
    return true;
  });
  if (kept.filter) kept.run.matches = kept.filter->matches();
  return kept.run;
}

// Writes those as a run of a source.
template <typename Cursor>
FilteredRun write_filtered_run(Cursor& keys, const Removals* removals, const std::string& from,
                               KeyFileWriter& out) {
  FilteredRun run = for_each_kept(keys, removals, from, [&](const Entry& entry, size_t) { out.add(entry); });
  out.finish();
  run.front_coded_bytes = out.front_coded_bytes();
  return run;
}

}  // namespace prefixsort
