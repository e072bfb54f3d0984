// Prefix doubling with distributed duplicate detection (Bingmann, Sanders, Schimek, 2020). In each round all
// nodes hash the prefixes of their open keys into one space, of which each node checks a share. A key whose
// hash comes only once is settled. The others try again with a prefix twice as long.
//
//   request = hashes that the sender has now | and at most in the next round | Golomb-coded hashes
//   reply   = packed bits, one for each hash: it came from another node too

#pragma once

#include <bit>
#include <numeric>
#include <span>

#include "dealt_keys.h"
#include "exchange/plan.h"
#include "exchange/slice_budget.h"
#include "rival_mesh.h"
#include "text/bits.h"

namespace prefixsort {

// The gaps between ascending numbers below `limit`, in Golomb's code with a power of two as its divisor.
inline unsigned golomb_low_bits(uint64_t limit, uint64_t count) {
  return std::bit_width((limit / std::max<uint64_t>(count, 1)) | 1) - 1;
}

inline void append_golomb(std::span<const uint64_t> numbers, uint64_t limit, std::string& out) {
  const unsigned low_bits = golomb_low_bits(limit, numbers.size());
  std::string room((((low_bits + 1) * numbers.size() + (limit >> low_bits)) / 8) + 16, '\0');
  text::BitWriter bits(room.data());
  uint64_t last = 0;
  for (const uint64_t number : numbers) {
    const uint64_t gap = number - std::exchange(last, number);
    for (uint64_t high = gap >> low_bits; high > 0; --high) bits.put(1, 1);
    bits.put(text::low_bits(gap, low_bits) << 1, low_bits + 1);
  }
  append_varint(out, numbers.size());
  out.append(room, 0, bits.end() - room.data());
}

inline std::vector<uint64_t> read_golomb(ByteReader& fields, uint64_t limit) {
  std::vector<uint64_t> numbers(fields.varint());
  const unsigned low_bits = golomb_low_bits(limit, numbers.size());
  const std::string padded = std::string(fields.rest()).append(8, '\0');
  text::BitReader bits(padded.data());
  uint64_t last = 0;
  for (uint64_t& number : numbers) {
    while (bits.take(1) != 0) last += uint64_t{1} << low_bits;
    number = last += bits.take(low_bits);
  }
  return numbers;
}

class HashedPrefixes {
 public:
  // `keys` must outlive this.
  explicit HashedPrefixes(const SortedKeys& keys)
      : keys_(keys), head_bytes_(keys.size()), open_(keys.size()) {
    std::iota(open_.begin(), open_.end(), 0);
  }

  // How many hashes a round at this length would send, if no key were settled before it.
  uint64_t most_hashes(size_t length) const {
    return std::ranges::count_if(
        open_, [&](size_t index) { return keys_[index].key.size() >= length && keys_[index].lcp < length; });
  }

  // All nodes call this together, with the sum of their `most_hashes`. Returns the number of rounds.
  unsigned settle(Mesh& mesh, size_t length, uint64_t most_in_all) {
    unsigned rounds = 0;
    for (; most_in_all > 0; length *= 2, ++rounds) most_in_all = run_round(mesh, length, most_in_all);
    for (const size_t index : open_) head_bytes_[index] = keys_[index].key.size();
    return rounds;
  }

  void end_heads_at_words() {
    for (size_t index = 0; index < keys_.size(); ++index)
      head_bytes_[index] = end_of_word(keys_[index].key, head_bytes_[index], keys_[index].key.size());
  }

  // Write a slice's replies to HEADS and TAILS, with the records of `OriginSlice`.
  void write_heads(const Bounds& bounds, PacketWriter& out) const {
    std::string_view last = bounds.from;
    for (const size_t index : slice(bounds)) {
      const std::string_view head = keys_[index].key.substr(0, head_bytes_[index]);
      const size_t lcp = common_prefix(head, std::exchange(last, head));
      out.add_number(lcp);
      out.add_text(head.substr(lcp));
      out.end_record(head.size() == keys_[index].key.size());
    }
  }
  void write_tails(const Bounds& bounds, bool fold_cdx, PacketWriter& out) const {
    for (const size_t index : slice(bounds)) {
      const Entry& entry = keys_[index];
      if (head_bytes_[index] < entry.key.size()) out.add_piece(entry.key, head_bytes_[index], fold_cdx);
      if (entry.count > 1) out.add_number(entry.count);
      out.end_record(entry.count > 1);
    }
  }

 private:
  // One hash in 16 collides by chance, which only doubles a head.
  static constexpr unsigned kSpareBits = 4;

  // Neighbouring keys with one prefix send one hash.
  struct Prefix {
    uint64_t hash = 0;
    size_t begin = 0;
    size_t end = 0;
  };
  struct Counts {
    uint64_t now = 0;
    uint64_t next = 0;
  };

  std::ranges::iota_view<size_t, size_t> slice(const Bounds& bounds) const {
    const auto index_of = [&](std::string_view key) -> size_t {
      return std::ranges::lower_bound(keys_, key, {}, &Entry::key) - keys_.begin();
    };
    return {index_of(bounds.from), bounds.to ? index_of(*bounds.to) : keys_.size()};
  }

  std::vector<Prefix> hash_open_keys(size_t length, uint64_t limit) {
    std::vector<Prefix> prefixes;
    for (const size_t index : open_) {
      const Entry& entry = keys_[index];
      head_bytes_[index] = std::min(length, entry.key.size());
      if (entry.lcp >= length) {
        ++prefixes.back().end;
      } else if (entry.key.size() >= length) {
        prefixes.push_back({checksum(entry.key.substr(0, length)) % limit, index, index + 1});
      }
    }
    std::ranges::sort(prefixes, {}, &Prefix::hash);
    return prefixes;
  }

  // The checker's side of a round.
  static Mesh::Messages find_duplicates(const Mesh::Messages& requests, uint64_t share, Counts& in_all) {
    std::vector<std::vector<uint64_t>> lists;
    std::vector<uint8_t> senders(share);
    for (const std::string& request : requests) {
      ByteReader fields(request);
      in_all.now += fields.varint();
      in_all.next += fields.varint();
      for (const uint64_t hash : lists.emplace_back(read_golomb(fields, share)))
        senders.at(hash) = senders[hash] == 0 ? 1 : 2;
    }
    Mesh::Messages replies;
    for (const std::vector<uint64_t>& hashes : lists) {
      std::string bits((hashes.size() + 7) / 8, '\0');
      for (size_t at = 0; at < hashes.size(); ++at) bits[at / 8] |= (senders[hashes[at]] - 1) << (at % 8);
      pack(bits, Codec::kSmall, replies.emplace_back());
    }
    return replies;
  }

  // Returns the most hashes that the next round can have.
  uint64_t run_round(Mesh& mesh, size_t length, uint64_t most_in_all) {
    const uint64_t share = ((most_in_all << kSpareBits) / mesh.nodes()) + 1;
    const std::vector<Prefix> prefixes = hash_open_keys(length, share * mesh.nodes());
    std::vector<std::vector<uint64_t>> lists(mesh.nodes());
    std::vector<size_t> places;  // of each prefix in its list
    for (const Prefix& prefix : prefixes) {
      std::vector<uint64_t>& list = lists[prefix.hash / share];
      if (list.empty() || list.back() != prefix.hash % share) list.push_back(prefix.hash % share);
      places.push_back(list.size() - 1);
    }
    std::string counts;
    append_varint(counts, prefixes.size());
    append_varint(counts, most_hashes(2 * length));
    Mesh::Messages requests(mesh.nodes(), counts);
    for (size_t node = 0; node < mesh.nodes(); ++node) append_golomb(lists[node], share, requests[node]);

    Counts in_all;
    Mesh::Messages bits =
        mesh.round(requests, [&](const auto& all) { return find_duplicates(all, share, in_all); });
    for (std::string& reply : bits) unpack(std::exchange(reply, {}), share, reply);

    open_.clear();
    for (size_t at = 0; at < prefixes.size(); ++at) {
      const auto [hash, begin, end] = prefixes[at];
      const bool here = end - begin > 1 || (at > 0 && prefixes[at - 1].hash == hash) ||
                        (at + 1 < prefixes.size() && prefixes[at + 1].hash == hash);
      const bool elsewhere = ((bits[hash / share].at(places[at] / 8) >> (places[at] % 8)) & 1) != 0;
      for (size_t index = begin; index < end && (here || elsewhere); ++index) open_.push_back(index);
    }
    std::ranges::sort(open_);
    return in_all.now == 0 ? 0 : in_all.next;
  }

  const SortedKeys& keys_;
  std::vector<uint32_t> head_bytes_;
  std::vector<size_t> open_;  // ascending
};

}  // namespace prefixsort
