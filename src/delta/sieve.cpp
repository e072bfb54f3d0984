#include "delta/sieve.h"

#include <set>

#include "base/cpu.h"
#include "sorter/line_scan.h"

namespace prefixsort {
namespace {

[[gnu::always_inline]] inline void add_all(HashCounts& table, std::span<const CountedHash> keys) {
  constexpr size_t kAhead = 32;
  for (size_t at = 0; at < keys.size() + kAhead; ++at) {
    if (at < keys.size()) table.prefetch(keys[at].hash);
    if (at >= kAhead) table.add(keys[at - kAhead].hash, keys[at - kAhead].count);
  }
}

// Returns the sum of those that it has found.
[[gnu::always_inline]] inline Hash128 take_all(HashCounts& table, std::span<const Hash128> hashes,
                                               std::span<const KeyRef> keys, std::vector<KeyRef>& unknown) {
  Hash128 sum = 0;
  for (size_t at = 0; at < keys.size(); ++at) {
    if (table.take(hashes[at], 1) == 1) [[likely]] {
      sum += hashes[at];
    } else {
      unknown.push_back(keys[at]);
    }
  }
  return sum;
}

Hash128 hash_of(const char* text, KeyRef key, KeyHasher& hasher) {
  return hasher({text + key.offset, key.length});
}

std::span<const Hash128> hash_all(const char* text, std::span<const KeyRef> keys, KeyHasher& hasher,
                                  std::vector<Hash128>& hashes) {
  hashes.resize(keys.size());
  std::ranges::transform(keys, hashes.begin(), [&](KeyRef key) { return hash_of(text, key, hasher); });
  return hashes;
}

// Calls `take(lines)` on a few hundred at a time, while their text is in the cache.
template <typename Take>
void for_each_batch(std::string_view text, Take take) {
  constexpr size_t kStepBytes = 32 << 10;
  std::vector<uint16_t> ends(kStepBytes + kScanStepBytes);
  std::vector<KeyRef> lines;
  for (size_t at = 0, start = 0; at < text.size(); at += kStepBytes) {
    lines.resize(find_line_ends(text.substr(at, kStepBytes), ends.data()));
    for (size_t line = 0; line < lines.size(); ++line) {
      lines[line] = {static_cast<uint32_t>(start), static_cast<uint32_t>(at + ends[line] - start)};
      start = at + ends[line] + 1;
    }
    take(std::span(lines));
  }
}

// Until `take` returns false.
void for_each_read(LineReader& input, const std::function<bool(std::string_view lines)>& take) {
  std::string text(kMaxKeyBytes + 1 + kScanStepBytes, '\0');
  while (const size_t size = input.read(text.data(), kMaxKeyBytes + 1)) {
    if (!take({text.data(), size})) return;
  }
}

// Moves them to `end`, and returns the new end.
size_t move_lines(std::span<char> lines, std::span<const KeyRef> keys, size_t end) {
  for (const KeyRef& key : keys) {
    std::memmove(&lines[end], &lines[key.offset], key.length + 1);
    end += key.length + 1;
  }
  return end;
}

// Whether nine in ten keys of some stretch within the first bytes are known. Nothing if there are too few.
std::optional<bool> starts_with_known_keys(const KeptHashes& kept, std::span<const uint64_t> sample,
                                           LineReader& input, uint64_t first_bytes) {
  KeyHasher hasher(kept.header().secret());
  std::set<uint64_t> tried;  // a key that repeats says no more
  std::optional<bool> verdict;
  uint64_t bytes = 0;
  for_each_read(input, [&](std::string_view lines) {
    bytes += lines.size();
    for_each_batch(lines, [&](std::span<const KeyRef> keys) {
      for (const KeyRef key : keys) {
        const Hash128 hash = hash_of(lines.data(), key, hasher);
        if (kept.is_sampled(hash)) tried.insert(static_cast<uint64_t>(hash));
      }
    });
    if (tried.size() > std::min<size_t>(32, sample.size() / 2)) {
      const auto is_kept = [&](uint64_t lead) { return std::ranges::binary_search(sample, lead); };
      verdict = 10 * std::ranges::count_if(tried, is_kept) >= 9 * std::ssize(tried);
      tried.clear();
    }
    return !verdict.has_value() || (!*verdict && bytes <= first_bytes);
  });
  return verdict;
}

}  // namespace

// Keys that stayed may lie together, and so may new ones. So several places vote.
bool Sieve::would_find_keys(const KeptHashes& kept, const OpenShare& open) {
  const std::vector<uint64_t> sample = kept.sample();
  const uint64_t bytes = kept.header().totals().bytes();
  const auto shares = static_cast<uint32_t>(std::clamp<uint64_t>(bytes >> 22, 1, 8));
  int votes = 0;
  for (uint32_t share = 0; share < shares; ++share) {
    if (const auto known = starts_with_known_keys(kept, sample, *open(share, shares), bytes / 16 / shares))
      votes += *known ? 1 : -2;
  }
  return votes > 0;
}

Sieve::Sieve(const KeptHashes& kept, std::function<void()> check)
    : kept_(kept), check_(std::move(check)), table_(std::make_unique<HashCounts>(kept.header().entries())) {
  for (KeptHashes::Cursor added(kept, KeptHashes::Cursor::kAdded); added.next(); check_())
    run_fastest<add_all>(*table_, added.hashes);
  for (KeptHashes::Cursor removed(kept, KeptHashes::Cursor::kRemoved); removed.next(); check_()) {
    for (const auto [hash, count] : removed.hashes) table_->take(hash, count);
  }
}

Sieve::Sieve(const KeptHashes& kept, std::function<void()> check, LineReader& input, uint64_t memory_bytes,
             File scratch)
    : kept_(kept),
      check_(std::move(check)),
      join_(std::make_unique<HashJoin>(kept.header().entries(), memory_bytes, std::move(scratch))) {
  HashJoin& join = *join_;
  for (KeptHashes::Cursor added(kept, KeptHashes::Cursor::kAdded); added.next(); check_()) {
    for (const auto [hash, count] : added.hashes) join.add(hash, count);
  }
  join.end_adding();
  for (KeptHashes::Cursor removed(kept, KeptHashes::Cursor::kRemoved); removed.next(); check_()) {
    for (const auto [hash, count] : removed.hashes) join.take(hash, count);
  }
  KeyHasher hasher(kept.header().secret());
  std::vector<Hash128> hashes;
  for_each_read(input, [&](std::string_view lines) {
    check_();
    for_each_batch(lines, [&](std::span<const KeyRef> keys) {
      Hash128 sum = 0;
      for (const Hash128 hash : hash_all(lines.data(), keys, hasher, hashes)) {
        join.take(hash, 1);
        sum += hash;
      }
      known_sum_ += sum;
      joined_ += add_up(lines.data(), keys);
    });
    return true;
  });
  join.join(check_);
  for (uint64_t left = kept.header().removed_entries(); left > 0; --left) join.next_missing();
  known_ = joined_;
}

size_t Sieve::sift(std::span<char> lines) {
  check_();
  return table_ ? sift_by_table(lines) : sift_by_join(lines);
}

size_t Sieve::sift_by_join(std::span<char> lines) {
  const std::lock_guard lock(mutex_);
  KeyHasher hasher(kept_.header().secret());
  size_t unknown_bytes = 0;
  std::vector<KeyRef> unknown;
  for_each_batch({lines.data(), lines.size()}, [&](std::span<const KeyRef> keys) {
    joined_ -= add_up(lines.data(), keys);
    unknown.clear();
    std::ranges::copy_if(keys, std::back_inserter(unknown),
                         [&](KeyRef) { return join_->next_missing() > 0; });
    known_ -= add_up(lines.data(), unknown);
    for (const KeyRef key : unknown) known_sum_ -= hash_of(lines.data(), key, hasher);
    unknown_bytes = move_lines(lines, unknown, unknown_bytes);
  });
  return unknown_bytes;
}

size_t Sieve::sift_by_table(std::span<char> lines) {
  KeyHasher hasher(kept_.header().secret());
  size_t unknown_bytes = 0;
  std::vector<KeyRef> unknown;
  std::vector<Hash128> buffer;
  for_each_batch({lines.data(), lines.size()}, [&](std::span<const KeyRef> keys) {
    const std::span<const Hash128> hashes = hash_all(lines.data(), keys, hasher, buffer);
    // Every look at the table misses the cache, so its lines arrive while the keys are added up.
    constexpr size_t kAtOnce = 8;
    Totals known;
    for (size_t at = 0; at < keys.size(); at += kAtOnce) {
      const size_t count = std::min(kAtOnce, keys.size() - at);
      for (const Hash128 hash : hashes.subspan(at, count)) table_->prefetch(hash);
      known += add_up(lines.data(), keys.subspan(at, count));
    }
    unknown.clear();
    const std::lock_guard lock(mutex_);
    known_sum_ += run_fastest<take_all>(*table_, hashes, keys, unknown);
    known_ += known -= add_up(lines.data(), unknown);
    unknown_bytes = move_lines(lines, unknown, unknown_bytes);
  });
  return unknown_bytes;
}

pb::Sifted Sieve::finish(File dropped) {
  if (joined_ != Totals()) fail(Fault::kCorrupt, "the input changed between two readings of it");
  std::optional<HashCounts::Filter> left;
  if (table_) left.emplace(*table_);
  KeyFileWriter out(std::move(dropped), {});
  Hash128 sum = known_sum_;
  for (KeptHashes::Cursor added(kept_, KeptHashes::Cursor::kAdded); added.next(); check_()) {
    std::vector<CountedHash>& keys = added.hashes;
    if (left) {
      std::erase_if(keys, [&](const CountedHash& key) {
        return key.count <= HashCounts::kMostCount && !left->may_have(key.hash);
      });
      for (const CountedHash& key : keys) table_->prefetch(key.hash);
    }
    size_t gone = 0;
    for (auto [hash, count] : keys) {
      // Copies that the table could not count have gone through as new.
      const uint64_t counted = std::min(+count, HashCounts::kMostCount);
      count -= counted - (table_ ? table_->take(hash, counted) : join_->next_left());
      if (count == 0) continue;
      sum += hash * count;
      keys[gone++] = {hash, count};
    }
    if (gone > 0)
      write_dropped(Bounds::of_range(kept_.splitters(), added.bucket), added.bucket, {keys.data(), gone},
                    out);
  }
  out.finish();
  if (to_bytes(sum) != kept_.header().sum()) fail(Fault::kCorrupt, "a new key was taken for an old one");
  pb::Sifted sifted;
  Totals totals = to_totals(kept_.header().totals());
  sifted.set_secret(kept_.header().secret());
  sifted.set_kept_keys(totals.keys);
  *sifted.mutable_dropped() = to_message(totals -= known_);
  return sifted;
}

}  // namespace prefixsort
