// Two ways for owners to learn tonight's keys when they hold last night's: origins keep last night's runs and
// send the difference, or they send Golomb-coded fingerprints. Both are encoded, decoded and checked, in one
// process. journal/recognising-keys.md has the results.
//
//   recognising_keys LAST_NIGHT_DIR TONIGHT_DIR RANGES SCRATCH_DIR SPARE_BITS...
//
// Each file of a night's folder is one origin's input. Sorting it and writing the new table are the same in
// both ways, and are not timed.

#include <fmt/format.h>
#include <sodium.h>
#include <unistd.h>

#include <bit>
#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "cpu_seconds.h"
#include "dealt_keys.h"
#include "exchange/packets.h"
#include "exchange/source_runs.h"
#include "sorter/runs.h"
#include "text/bits.h"

namespace prefixsort {
namespace {

using Hash = __uint128_t;
using KeyCounts = std::map<std::string, uint64_t>;
constexpr size_t kPacketBytes = 64 << 10;
constexpr size_t kGroupKeys = 32;  // a false match is traced to a group, which is then sent whole

Hash hash_of(std::string_view key) {
  static constexpr std::array<uint8_t, crypto_shorthash_siphashx24_KEYBYTES> kSecret = {1};
  Hash hash = 0;
  crypto_shorthash_siphashx24(reinterpret_cast<uint8_t*>(&hash), reinterpret_cast<const uint8_t*>(key.data()),
                              key.size(), kSecret.data());
  return hash;
}

SourceRuns store(const SortedKeys& keys, KeyFileOptions options, const Path& path, uint64_t& disk_bytes) {
  KeyFileWriter writer(File::create(path), options);
  for (const Entry& entry : keys) writer.add(entry);
  writer.finish();
  disk_bytes += std::filesystem::file_size(path);
  SourceRuns runs;
  runs.push_back(std::make_unique<KeyFile>(File::open(path)));
  std::filesystem::remove(path);
  return runs;
}

struct Night {
  Night(const Path& folder, const Path& scratch) {
    std::vector<std::string_view> every_key;
    for (const Path& path : std::set<Path>(std::filesystem::directory_iterator(folder), {})) {
      const std::vector<std::string_view> keys = lines_of(texts.emplace_back(read_file(path)));
      input_bytes += texts.back().size();
      every_key.insert(every_key.end(), keys.begin(), keys.end());
      origins.push_back(to_entries(keys));
      runs.push_back(store(origins.back(), kSourceRunOptions, scratch, run_bytes));
      store(origins.back(), {Codec::kLight}, scratch, packed_run_bytes);
    }
    all = to_entries(std::move(every_key));
  }

  std::deque<std::string> texts;
  std::vector<SortedKeys> origins;
  std::vector<SourceRuns> runs;
  SortedKeys all;
  uint64_t input_bytes = 0;
  uint64_t run_bytes = 0;
  uint64_t packed_run_bytes = 0;
};

std::span<const Entry> within(const SortedKeys& keys, const Bounds& bounds) {
  const auto find = [&](std::string_view key) {
    return std::ranges::lower_bound(keys, key, {}, &Entry::key);
  };
  return {find(bounds.from), bounds.to ? find(*bounds.to) : keys.end()};
}

// What an owner has learnt of one range.
struct Result {
  std::vector<uint64_t> base_counts;
  KeyCounts sent;
};

void check(Result result, std::span<const Entry> base, std::span<const Entry> expected) {
  for (size_t at = 0; at < base.size(); ++at) {
    if (result.base_counts[at] > 0) result.sent[std::string(base[at].key)] += result.base_counts[at];
  }
  const auto same = [](const auto& got, const Entry& entry) {
    return got.first == entry.key && got.second == entry.count;
  };
  if (!std::ranges::equal(result.sent, expected, same)) fail(Fault::kFailed, "wrong answer");
}

// Counts bytes and CPU time, and carries keys and numbers in the product's packets.
class Wire {
 public:
  explicit Wire(const TextModel* model, bool fold_cdx) : model_(model), fold_cdx_(fold_cdx) {}

  // The time from now on is that of `side`.
  void switch_to(double& side) {
    const double now_s = cpu_seconds();
    *std::exchange(side_, &side) += now_s - std::exchange(switched_s_, now_s);
  }

  std::vector<uint64_t> carry_numbers(const std::vector<uint64_t>& numbers, uint64_t& counter) {
    std::string raw;
    std::string packed;
    for (const uint64_t number : numbers) append_varint(raw, number);
    pack(raw, Codec::kSmall, packed);
    counter += packed.size();
    unpack(packed, raw.size(), raw);
    std::vector<uint64_t> received;
    for (ByteReader fields(raw); !fields.done();) received.push_back(fields.varint());
    return received;
  }

  // From an origin to an owner, who gets each key with its count. `keys` must ascend.
  template <typename Take>
  void carry_keys(const std::vector<std::pair<std::string, uint64_t>>& keys, Take take) {
    SpillBuffer packets(scratch_);
    PacketWriter out(packets, kPacketBytes, Codec::kSmall, model_);
    std::string_view last;
    for (const auto& [key, count] : keys) {
      const size_t lcp = common_prefix(key, std::exchange(last, key));
      out.add_number(lcp);
      out.add_piece(key, lcp, fold_cdx_);
      if (count > 1) out.add_number(count);
      out.end_record(count > 1);
    }
    out.finish();
    key_bytes += out.cost_bytes();
    switch_to(owners_s);
    std::string key;
    for (PacketReader in(packets, model_); in.next();) {
      key.resize(in.number());
      fold_cdx_ ? append_unfolded(in.text(), key) : void(key += in.text());
      take(key, in.flag() ? in.number() : 1);
    }
  }

  uint64_t key_bytes = 0;
  uint64_t fingerprint_bytes = 0;
  uint64_t other_bytes = 0;
  uint64_t retried_slices = 0;
  double origins_s = 0;
  double owners_s = 0;
  double untimed_s = 0;

 private:
  SpillBudget budget_{.free_bytes = int64_t{1} << 40};
  Scratch scratch_{budget_};
  const TextModel* model_;
  bool fold_cdx_;
  double* side_ = &untimed_s;
  double switched_s_ = 0;
};

// Ascending numbers as their gaps, which are smaller.
std::vector<uint64_t> carry_ascending(Wire& wire, std::vector<uint64_t> numbers) {
  std::adjacent_difference(numbers.begin(), numbers.end(), numbers.begin());
  numbers = wire.carry_numbers(numbers, wire.other_bytes);
  std::partial_sum(numbers.begin(), numbers.end(), numbers.begin());
  return numbers;
}

// A removed line is named by its number in last night's slice. A segment's order tells the owner which key
// that is; here a search does, untimed.
void send_difference(const SourceRuns& kept, const SourceRuns& tonight, const Bounds& bounds,
                     std::span<const Entry> kept_keys, std::span<const Entry> base, Wire& wire,
                     Result& result) {
  std::vector<size_t> places;
  for (const Entry& entry : kept_keys)
    places.insert(places.end(), entry.count,
                  std::ranges::lower_bound(base, entry.key, {}, &Entry::key) - base.begin());

  wire.switch_to(wire.origins_s);
  std::vector<std::pair<std::string, uint64_t>> added;
  std::vector<uint64_t> removed;
  SliceCursor before(kept, bounds);
  SliceCursor now(tonight, bounds);
  uint64_t line = 0;
  for (bool has_before = before.next(), has_now = now.next(); has_before || has_now;) {
    const int order = !has_now ? -1 : !has_before ? 1 : before.entry().key.compare(now.entry().key);
    const uint64_t had = order <= 0 ? before.entry().count : 0;
    const uint64_t has = order >= 0 ? now.entry().count : 0;
    if (has > had) added.emplace_back(now.entry().key, has - had);
    for (uint64_t copy = has; copy < had; ++copy) removed.push_back(line + copy);
    line += had;
    if (order <= 0) has_before = before.next();
    if (order >= 0) has_now = now.next();
  }
  removed = carry_ascending(wire, removed);
  wire.other_bytes += sizeof(Hash);  // to show that the kept run is the base's
  wire.carry_keys(added, [&](const std::string& key, uint64_t count) { result.sent[key] += count; });
  for (const size_t place : places) ++result.base_counts[place];
  for (const uint64_t number : removed) --result.base_counts[places[number]];
  wire.switch_to(wire.untimed_s);
}

// Golomb's code with a power of two as its divisor (Rice's).
std::string encode_gaps(const std::vector<uint64_t>& ascending, unsigned low_bits) {
  std::string bytes(8 * ascending.size() + (ascending.empty() ? 0 : (ascending.back() >> low_bits) / 8) + 16,
                    '\0');
  text::BitWriter out(bytes.data());
  uint64_t last = 0;
  for (const uint64_t number : ascending) {
    const uint64_t gap = number - std::exchange(last, number);
    uint64_t high = gap >> low_bits;
    for (; high >= 32; high -= 32) out.put(0, 32);
    out.put(uint64_t{1} << high, high + 1);
    out.put(gap & ((uint64_t{1} << low_bits) - 1), low_bits);
  }
  bytes.resize(out.end() - bytes.data());
  return bytes;
}

std::vector<uint64_t> decode_gaps(std::string bytes, size_t count, unsigned low_bits) {
  bytes.append(16, '\0');
  std::vector<uint64_t> numbers;
  for (uint64_t at = 0, last = 0; numbers.size() < count; at += low_bits) {
    const uint64_t start = at;
    while (static_cast<uint32_t>(text::bits_at(bytes.data(), at)) == 0) at += 32;
    at += std::countr_zero(text::bits_at(bytes.data(), at)) + 1;
    const uint64_t low = text::bits_at(bytes.data(), at) & ((uint64_t{1} << low_bits) - 1);
    numbers.push_back(last += (at - 1 - start) << low_bits | low);
  }
  return numbers;
}

struct Hashed {
  uint64_t fingerprint;
  Hash hash;
  uint64_t count;
  size_t place;  // among the keys, in their order
};

// By hash, and so by fingerprint, which is below `limit`.
std::vector<Hashed> hash_keys(const SourceRuns& runs, const Bounds& bounds, uint64_t limit) {
  std::vector<Hashed> keys;
  for (SliceCursor cursor(runs, bounds); cursor.next();) {
    const Hash hash = hash_of(cursor.entry().key);
    keys.push_back(
        {static_cast<uint64_t>((hash >> 64) * limit >> 64), hash, cursor.entry().count, keys.size()});
  }
  std::ranges::sort(keys, {}, &Hashed::hash);
  return keys;
}

// One slice's rounds. The origin's side has only `own_`, and the owner's only `base_` and what was carried.
class FingerprintSlice {
 public:
  FingerprintSlice(const SourceRuns& runs, const Bounds& bounds, const std::vector<Hashed>& base,
                   uint64_t limit, Wire& wire)
      : runs_(runs), bounds_(bounds), base_(base), wire_(wire) {
    wire_.switch_to(wire_.origins_s);
    own_ = hash_keys(runs, bounds, limit);
    std::vector<uint64_t> fingerprints;
    for (const Hashed& key : own_) {
      fingerprints.push_back(key.fingerprint);
      counts_.push_back(key.count);
      digest_ += key.hash;
    }
    const unsigned low_bits = std::bit_width(std::max<uint64_t>(1, limit / (own_.size() + 1) * 24 / 25)) - 1;
    const std::string coded = encode_gaps(fingerprints, low_bits);
    wire_.fingerprint_bytes += call_cost_bytes(coded.size() + sizeof digest_ + 4);
    counts_ = wire_.carry_numbers(counts_, wire_.other_bytes);
    wire_.switch_to(wire_.owners_s);
    fingerprints_ = decode_gaps(coded, counts_.size(), low_bits);
  }

  void settle(Result& result) {
    hashes_.resize(fingerprints_.size());
    matches_.resize(fingerprints_.size());
    std::vector<uint64_t> asks;
    for (size_t at = 0, next = 0; at < fingerprints_.size(); ++at) {
      const auto has = [&](size_t place) {
        return place < base_.size() && base_[place].fingerprint == fingerprints_[at];
      };
      while (next < base_.size() && base_[next].fingerprint < fingerprints_[at]) ++next;
      if (has(next) && !has(next + 1)) {
        matches_[at] = &base_[next];
        hashes_[at] = base_[next].hash;
      } else {
        asks.push_back(at);
      }
    }
    fetch(asks, result);
    if (owner_digest() != digest_) fetch(suspects(), result);
    if (owner_digest() != digest_) fail(Fault::kFailed, "a false match escaped its group's check");
    for (size_t at = 0; at < matches_.size(); ++at) {
      if (matches_[at] != nullptr) result.base_counts[matches_[at]->place] += counts_[at];
    }
    wire_.switch_to(wire_.untimed_s);
  }

 private:
  Hash owner_digest() const { return std::accumulate(hashes_.begin(), hashes_.end(), Hash{0}); }

  // The matches in groups whose 32-bit sums differ.
  std::vector<uint64_t> suspects() {
    ++wire_.retried_slices;
    std::vector<uint32_t> differences((own_.size() + kGroupKeys - 1) / kGroupKeys);
    wire_.other_bytes += call_cost_bytes(sizeof(uint32_t) * differences.size());
    for (size_t at = 0; at < own_.size(); ++at)
      differences[at / kGroupKeys] += static_cast<uint32_t>(own_[at].hash - hashes_[at]);
    std::vector<uint64_t> asks;
    for (size_t at = 0; at < matches_.size(); ++at) {
      if (differences[at / kGroupKeys] != 0 && matches_[at] != nullptr) asks.push_back(at);
    }
    return asks;
  }

  // Keys come in their own order, so the owner finds their places again by sorting their hashes.
  void fetch(const std::vector<uint64_t>& asks, Result& result) {
    if (asks.empty()) return;
    const std::vector<uint64_t> asked = carry_ascending(wire_, asks);
    wire_.switch_to(wire_.origins_s);
    std::map<size_t, uint64_t> by_place;
    for (const uint64_t at : asked) by_place[own_[at].place] = at;
    std::vector<std::pair<std::string, uint64_t>> keys;
    SliceCursor cursor(runs_, bounds_);
    size_t passed = 0;
    for (const auto& [place, at] : by_place) {
      for (; passed <= place; ++passed) cursor.next();
      keys.emplace_back(cursor.entry().key, own_[at].count);
    }
    std::vector<Hash> received;
    wire_.carry_keys(keys, [&](const std::string& key, uint64_t count) {
      result.sent[key] += count;
      received.push_back(hash_of(key));
    });
    std::ranges::sort(received);
    for (size_t number = 0; number < asks.size(); ++number) {
      hashes_[asks[number]] = received[number];
      matches_[asks[number]] = nullptr;
    }
  }

  const SourceRuns& runs_;
  const Bounds& bounds_;
  const std::vector<Hashed>& base_;
  Wire& wire_;
  std::vector<Hashed> own_;
  std::vector<uint64_t> fingerprints_;
  std::vector<uint64_t> counts_;
  Hash digest_ = 0;
  std::vector<const Hashed*> matches_;
  std::vector<Hash> hashes_;
};

class Comparison {
 public:
  Comparison(const Path& last, const Path& tonight, size_t ranges, const Path& scratch)
      : last_(last, scratch),
        tonight_(tonight, scratch),
        table_(store(last_.all, {Codec::kLight}, scratch, table_bytes_)) {
    for (size_t range = 1; range < ranges; ++range)
      splitters_.add(last_.all[last_.all.size() * range / ranges].key, 0);
    train();
    fmt::print(
        "N = {:.0f} MB in {} distinct keys; disk over N: the table {:.3f}, kept runs {:.3f}, or {:.3f} if "
        "packed as it is\n",
        static_cast<double>(tonight_.input_bytes) / 1e6, tonight_.all.size(), share(table_bytes_),
        share(last_.run_bytes), share(last_.packed_run_bytes));
  }

  void all_keys() {
    measure("all keys", [&](const Bounds& bounds, auto /*base*/, Wire& wire, Result& result) {
      for (const SourceRuns& runs : tonight_.runs) send_difference({}, runs, bounds, {}, {}, wire, result);
    });
  }

  void kept_runs() {
    measure("kept runs", [&](const Bounds& bounds, std::span<const Entry> base, Wire& wire, Result& result) {
      for (size_t origin = 0; origin < tonight_.runs.size(); ++origin) {
        send_difference(last_.runs.at(origin), tonight_.runs[origin], bounds,
                        within(last_.origins[origin], bounds), base, wire, result);
      }
    });
  }

  void fingerprints(unsigned spare_bits) {
    measure(fmt::format("fingerprints +{}", spare_bits),
            [&](const Bounds& bounds, std::span<const Entry> base, Wire& wire, Result& result) {
              const uint64_t limit = (base.size() + 1) << spare_bits;
              wire.switch_to(wire.owners_s);
              const std::vector<Hashed> hashed = hash_keys(table_, bounds, limit);
              for (const SourceRuns& runs : tonight_.runs)
                FingerprintSlice(runs, bounds, hashed, limit, wire).settle(result);
            });
  }

 private:
  double share(uint64_t bytes) const {
    return static_cast<double>(bytes) / static_cast<double>(tonight_.input_bytes);
  }

  // On keys as far apart as the added ones are. The model is taken to be at hand from last night.
  void train() {
    const SortedKeys& keys = last_.origins.front();
    std::string sample;
    size_t plain_bytes = 0;
    const size_t stride = 1 + (last_.texts.front().size() >> 22);
    for (size_t at = stride; at < keys.size(); at += stride) {
      const size_t lcp = common_prefix(keys[at].key, keys[at - stride].key);
      append_piece(keys[at].key, lcp, true, sample);
      plain_bytes += keys[at].key.size() - lcp + 1;
    }
    fold_cdx_ = sample.size() < plain_bytes;
    if (const std::string stored = TextModel::train(sample, 64 << 10); !stored.empty())
      model_ = std::make_unique<TextModel>(stored);
  }

  template <typename Way>
  void measure(const std::string& name, Way way) {
    Wire wire(model_.get(), fold_cdx_);
    for (size_t range = 0; range <= splitters_.size(); ++range) {
      const Bounds bounds = Bounds::of_range(splitters_, range);
      const std::span<const Entry> base = within(last_.all, bounds);
      Result result{std::vector<uint64_t>(base.size())};
      way(bounds, base, wire, result);
      check(std::move(result), base, within(tonight_.all, bounds));
    }
    const double gigabytes = static_cast<double>(tonight_.input_bytes) / 1e9;
    fmt::print(
        "{:17} {:.4f} N = keys {:.4f} + fingerprints {:.4f} + other {:.4f}; CPU s/GB: origins {:.2f}, owners "
        "{:.2f}; {} slices retried\n",
        name, share(wire.key_bytes + wire.fingerprint_bytes + wire.other_bytes), share(wire.key_bytes),
        share(wire.fingerprint_bytes), share(wire.other_bytes), wire.origins_s / gigabytes,
        wire.owners_s / gigabytes, wire.retried_slices);
  }

  Night last_;
  Night tonight_;
  uint64_t table_bytes_ = 0;
  SourceRuns table_;
  KeyList splitters_;
  std::unique_ptr<TextModel> model_;
  bool fold_cdx_ = false;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  using namespace prefixsort;
  if (count < 6) {
    fmt::print(stderr,
               "usage: recognising_keys LAST_NIGHT_DIR TONIGHT_DIR RANGES SCRATCH_DIR SPARE_BITS...\n");
    return 2;
  }
  Comparison comparison(words[1], words[2], std::stoul(words[3]),
                        Path(words[4]) / fmt::format("run-{}", ::getpid()));
  comparison.all_keys();
  comparison.kept_runs();
  for (int at = 5; at < count; ++at) comparison.fingerprints(std::stoul(words[at]));
}
