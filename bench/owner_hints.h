// Two ways to use what an owner has learnt from earlier slices of a range. Each packs a slice of whole keys
// with the product's packets, unpacks it again, and returns the bytes on the wire. Neither is in the product.

#pragma once

#include <span>
#include <unordered_map>

#include "dealt_keys.h"
#include "exchange/packets.h"

namespace prefixsort {

using KeySpan = std::span<const Entry>;

struct Packets {
  Packets(SpillBudget& budget, const TextModel* text_model) : scratch(budget), model(text_model) {}
  PacketReader finish() {
    out.finish();
    return {buffer, model};
  }

  Scratch scratch;
  const TextModel* model;
  SpillBuffer buffer{scratch};
  PacketWriter out{buffer, 256 << 10, Codec::kSmall, model};
};

inline void write_count(PacketWriter& out, uint64_t count) {
  if (count > 1) out.add_number(count);
  out.end_record(count > 1);
}
inline uint64_t read_count(PacketReader& in) { return in.flag() ? in.number() : 1; }

// The owner sends each origin a list of common prefixes. A key may start from one of those, in place of the
// key before it. With an empty list this is plain front coding.
class ReferenceList {
 public:
  ReferenceList(SpillBudget& budget, const TextModel* model) : budget_(budget), model_(model) {}

  // Takes about `count` prefixes, each of which half a step of the gathered keys share.
  void choose(const SortedKeys& gathered, size_t count) {
    const size_t step = std::max<size_t>(2, gathered.size() / count);
    std::vector<std::string_view> prefixes;
    for (size_t at = 0; at + step < gathered.size(); at += step) {
      const std::string_view key = gathered[at].key;
      prefixes.push_back(key.substr(0, common_prefix(key, gathered[at + (step / 2)].key)));
    }
    SortedKeys list = to_entries(std::move(prefixes));
    for (Entry& entry : list) entry.count = 1;
    list_bytes_ = send(list) - call_cost_bytes(0);  // it rides in the request
    list_ = std::move(list);
  }
  uint64_t list_bytes() const { return list_bytes_; }

  uint64_t send(KeySpan keys) const {
    Packets packets(budget_, model_);
    std::string_view last;
    size_t used = 0;
    for (const Entry& entry : keys) {
      const size_t lcp = common_prefix(entry.key, std::exchange(last, entry.key));
      const auto [best, shared] = nearest(entry.key, used);
      const bool refers = shared > lcp + kLeastGainBytes;
      packets.out.add_number(refers ? 0 : lcp + 1);
      if (refers) packets.out.add_number(best - std::exchange(used, best));
      if (refers) packets.out.add_number(list_[best].key.size() - shared);
      packets.out.add_text(entry.key.substr(refers ? shared : lcp));
      write_count(packets.out, entry.count);
    }
    PacketReader in = packets.finish();
    std::string key;
    used = 0;
    for (const Entry& entry : keys) {
      in.expect_next();
      if (const size_t code = in.number(); code > 0) {
        key.resize(code - 1);
      } else {
        key = list_.at(used += in.number()).key;
        key.resize(key.size() - in.number());
      }
      invariant(key.append(in.text()) == entry.key && read_count(in) == entry.count, "a key comes back");
    }
    return packets.out.cost_bytes();
  }

 private:
  static constexpr size_t kLeastGainBytes = 4;

  // The prefix from number `first` on that shares most with the key, and how much.
  std::pair<size_t, size_t> nearest(std::string_view key, size_t first) const {
    const size_t after = std::ranges::upper_bound(list_, key, {}, &Entry::key) - list_.begin();
    std::pair<size_t, size_t> best;
    for (size_t at = std::max(after, first + 1) - 1; at <= after && at < list_.size(); ++at) {
      if (const size_t shared = common_prefix(key, list_[at].key); shared > best.second) best = {at, shared};
    }
    return best;
  }

  SpillBudget& budget_;
  const TextModel* model_;
  SortedKeys list_;
  uint64_t list_bytes_ = 0;
};

// The origin sends four bytes of hash for a key's *folder*, which ends at its last slash. The owner looks
// that up among the folders that it has seen, and asks for the others in a second round. A slice with a wrong
// match would fail its digest and go again, so it is charged twice.
class HashedFolders {
 public:
  struct Cost {
    uint64_t reply_bytes = 0;
    uint64_t ask_bytes = 0;
  };

  // A folder is hashed if it adds `least_bytes` to the key before it.
  HashedFolders(SpillBudget& budget, const TextModel* model, size_t least_bytes)
      : budget_(budget), model_(model), least_bytes_(least_bytes) {}

  void learn(KeySpan keys) {
    for (const Entry& entry : keys) seen_.try_emplace(hash_of(folder_of(entry.key)), folder_of(entry.key));
  }

  Cost send(KeySpan keys) const {
    Packets first(budget_, model_);
    Packets asks(budget_, nullptr);
    Packets second(budget_, model_);
    uint64_t hash_bytes = sizeof(uint64_t);  // the digest
    bool wrong = false;
    std::string_view last;
    for (const Entry& entry : keys) {
      const size_t lcp = common_prefix(entry.key, std::exchange(last, entry.key));
      const std::string_view folder = folder_of(entry.key);
      const bool hashed = folder.size() >= lcp + least_bytes_;
      first.out.add_number((2 * lcp) + (hashed ? 1 : 0));
      first.out.add_text(entry.key.substr(hashed ? folder.size() : lcp));
      write_count(first.out, entry.count);
      if (!hashed) continue;
      hash_bytes += sizeof(uint32_t);
      const auto found = seen_.find(hash_of(folder));
      const bool known = found != seen_.end() && found->second.starts_with(folder.substr(0, lcp));
      wrong = wrong || (known && found->second != folder);
      asks.out.end_record(!known);
      if (known) continue;
      second.out.add_text(folder.substr(lcp));
      second.out.end_record(false);
    }
    for (Packets* packets : {&first, &asks, &second}) {
      for (PacketReader in = packets->finish(); in.next();) {
      }
    }
    const uint64_t tries = wrong ? 2 : 1;
    return {tries * (first.out.cost_bytes() + hash_bytes + second.out.cost_bytes()),
            asks.out.cost_bytes() - std::min(asks.out.cost_bytes(), call_cost_bytes(0))};
  }

 private:
  static std::string_view folder_of(std::string_view key) { return key.substr(0, key.rfind('/') + 1); }
  static uint32_t hash_of(std::string_view folder) { return static_cast<uint32_t>(checksum(folder)); }

  SpillBudget& budget_;
  const TextModel* model_;
  size_t least_bytes_;
  std::unordered_map<uint32_t, std::string_view> seen_;
};

}  // namespace prefixsort
