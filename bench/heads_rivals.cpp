// Compares three ways to find the order, in bytes. Owner-driven ties and whole keys run the product's own
// exchange. Hashed prefix doubling (Bingmann, Sanders, Schimek, 2020) is modelled on the same keys, ranges
// and packets. None uses a trained model.
//
//   heads_rivals FILE ORIGINS RANGES

#include <bit>
#include <numeric>
#include <unordered_map>

#include "base/test_folder.h"
#include "dealt_keys.h"
#include "exchange/range_pull.h"
#include "exchange/test_channel.h"

namespace prefixsort {
namespace {

struct Cost {
  uint64_t sort_bytes = 0;
  uint64_t tail_bytes = 0;
  unsigned rounds = 0;
};
using Lengths = std::vector<std::vector<size_t>>;  // of each origin's heads; 0 while undecided

// Rice coding, the usual form of Golomb's, of the gaps between sorted hashes below `limit`.
uint64_t golomb_bits(const std::vector<uint64_t>& hashes, uint64_t limit) {
  if (hashes.empty()) return 0;
  const auto low_bits = static_cast<unsigned>(std::bit_width((limit / hashes.size()) | 1) - 1);
  uint64_t bits = 0;
  uint64_t last = 0;
  for (const uint64_t hash : hashes) bits += 1 + low_bits + ((hash - std::exchange(last, hash)) >> low_bits);
  return bits;
}

class Rivals {
 public:
  Rivals(const DealtKeys& keys, size_t ranges) : keys_(keys) {
    for (size_t range = 1; range < ranges; ++range)
      splitters_.add(keys.all[range * keys.all.size() / ranges].key, 0);
    for (const SortedKeys& origin : keys.origins) {
      const Path path = folder_.new_path();
      KeyFileWriter writer(File::create(path), {.codec = Codec::kNone});
      for (const Entry& entry : origin) writer.add(entry);
      writer.finish();
      sources_.emplace_back().push_back(std::make_unique<KeyFile>(File::open(path)));
    }
  }

  Cost owner_driven() {
    Cost cost;
    for (size_t range = 0; range <= splitters_.size(); ++range) {
      SegmentWriter::Options options{.bounds = Bounds::of_range(splitters_, range), .codec = Codec::kNone};
      options.layout.set_part_bytes(1 << 30);
      TestChannel channel(sources_, budget_, {options.bounds, {}, kMaxPacketBytes});
      RangePull pull(channel, budget_, {}, sources_.size(), range);
      pull.settle_order(options.bounds);
      SegmentWriter writer(File::create(folder_.path() / "segment"), options);
      pull.weave(writer);
      cost.rounds = std::max(cost.rounds, pull.tie_rounds());
      for (const auto& call : channel.calls) {
        (call.counter == Counter::kSort ? cost.sort_bytes : cost.tail_bytes) += call.wire_bytes;
      }
    }
    return cost;
  }

  Cost whole_keys() {
    Lengths lengths;
    for (const SortedKeys& origin : keys_.origins) lengths.emplace_back(origin.size(), kMaxKeyBytes);
    return send(lengths);
  }

  // A wrong collision, once in 2^`spare_bits`, only doubles a head.
  Cost hashed(unsigned spare_bits) {
    Lengths lengths;
    for (const SortedKeys& origin : keys_.origins) lengths.emplace_back(origin.size());
    uint64_t bits = 0;
    unsigned rounds = 0;
    for (uint64_t open = keys_.all.size(); open > 0; ++rounds) {
      open = hash_round(lengths, size_t{8} << rounds, open << spare_bits, bits);
    }
    Cost cost = send(lengths);
    return {cost.sort_bytes + (bits / 8), cost.tail_bytes, rounds};
  }

 private:
  // Each origin sends each hash once and gets one bit back. Returns how many keys stay open.
  uint64_t hash_round(Lengths& lengths, size_t length, uint64_t limit, uint64_t& bits) const {
    const auto hash_of = [&](const Entry& entry) { return checksum(entry.key.substr(0, length)) % limit; };
    std::unordered_map<uint64_t, uint64_t> counts;
    for (size_t at = 0; at < lengths.size(); ++at) {
      std::vector<uint64_t> hashes;
      for (size_t index = 0; index < lengths[at].size(); ++index) {
        const Entry& entry = keys_.origins[at][index];
        if (lengths[at][index] != 0) continue;
        if (entry.key.size() >= length) ++counts[hashes.emplace_back(hash_of(entry))];
      }
      std::ranges::sort(hashes);
      hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
      bits += golomb_bits(hashes, limit) + hashes.size();
    }
    uint64_t open = 0;
    for (size_t at = 0; at < lengths.size(); ++at) {
      for (size_t index = 0; index < lengths[at].size(); ++index) {
        const Entry& entry = keys_.origins[at][index];
        if (lengths[at][index] != 0) continue;
        const bool collides = entry.key.size() > length && counts.at(hash_of(entry)) > 1;
        lengths[at][index] = collides ? 0 : length;
        open += collides ? 1 : 0;
      }
    }
    return open;
  }

  // Heads go front-coded, and then the tails, a slice at a time.
  Cost send(const Lengths& lengths) {
    Cost cost;
    Scratch scratch(budget_);
    for (size_t at = 0; at < lengths.size(); ++at) {
      const SortedKeys& keys = keys_.origins[at];
      for (size_t range = 0, index = 0; range <= splitters_.size(); ++range) {
        const Bounds bounds = Bounds::of_range(splitters_, range);
        Tape packets(scratch);
        PacketWriter heads(packets, kMaxPacketBytes, Codec::kSmall, nullptr);
        PacketWriter tails(packets, kMaxPacketBytes, Codec::kSmall, nullptr);
        for (std::string_view last = bounds.from;
             index < keys.size() && (!bounds.to || keys[index].key < *bounds.to); ++index) {
          const Entry& entry = keys[index];
          const std::string_view head = entry.key.substr(0, lengths[at][index]);
          const size_t lcp = common_prefix(head, std::exchange(last, head));
          heads.add_number(lcp);
          heads.add_text(head.substr(lcp));
          if (entry.count > 1) heads.add_number(entry.count);
          heads.end_record(entry.count > 1);
          if (lengths[at][index] == kMaxKeyBytes) continue;
          tails.add_text(entry.key.substr(head.size()));
          tails.end_record(false);
        }
        heads.finish();
        tails.finish();
        cost.sort_bytes += heads.cost_bytes();
        cost.tail_bytes += tails.cost_bytes();
      }
    }
    return cost;
  }

  const DealtKeys& keys_;
  TestFolder folder_;
  TapeBudget budget_{INT64_MAX, 64 << 10, folder_.path()};
  KeyList splitters_;
  std::vector<SourceRuns> sources_;
};

void compare(const DealtKeys& keys, size_t ranges) {
  double prefix_sum = 0;
  for (size_t at = 0; at < keys.all.size(); ++at) {
    const Entry& entry = keys.all[at];
    const size_t lcp = std::max(entry.lcp, at + 1 < keys.all.size() ? keys.all[at + 1].lcp : 0);
    prefix_sum +=
        static_cast<double>(entry.count * distinguishing_prefix(entry.key.size(), entry.count, lcp));
  }
  const auto input_bytes = static_cast<double>(keys.text.size());
  const auto show = [&](const char* name, const Cost& cost) {
    fmt::print("{:<16} sorting {:.2f} D, in all {:.3f} N, {} rounds\n", name,
               static_cast<double>(cost.sort_bytes) / prefix_sum,
               static_cast<double>(cost.sort_bytes + cost.tail_bytes) / input_bytes, cost.rounds);
  };
  fmt::print("D = {:.3f} N\n", prefix_sum / input_bytes);
  Rivals rivals(keys, ranges);
  show("owner-driven", rivals.owner_driven());
  show("hashed, 4 bits", rivals.hashed(4));
  show("hashed, 10 bits", rivals.hashed(10));
  show("whole keys", rivals.whole_keys());
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  try {
    if (count != 4) throw std::invalid_argument("usage: FILE ORIGINS RANGES");
    prefixsort::compare(prefixsort::DealtKeys(words[1], std::stoul(words[2])), std::stoul(words[3]));
  } catch (const std::exception& error) {
    fmt::print(stderr, "heads_rivals: {}\n", error.what());
    return 1;
  }
}
