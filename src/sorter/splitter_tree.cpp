#include "sorter/splitter_tree.h"

#include <bit>

#include "base/cpu.h"
#include "text/window.h"

namespace prefixsort {

SplitterTree::SplitterTree(std::vector<std::string> splitters)
    : splitters_(std::move(splitters)), tree_(std::bit_ceil(splitters_.size() + 1)) {
  for (Start& start : tree_) start.fill(UINT8_MAX);
  Start last{};
  for (uint32_t at = 0; at < splitters_.size(); ++at) {
    Start start{};
    splitters_[at].copy(reinterpret_cast<char*>(start.data()), start.size());
    tree_[(tree_.size() + at) >> (std::countr_one(at) + 1)] = start;
    first_alike_.push_back(at > 0 && start == last ? first_alike_.back() : at);
    last = start;
  }
}

[[gnu::always_inline]] inline void SplitterTree::descend(const SplitterTree& self, const char* text,
                                                         std::span<const KeyRef> keys, uint32_t* buckets) {
  using Bytes __attribute__((ext_vector_type(sizeof(Start)))) = uint8_t;
  using Window = text::Window<uint64_t>;
  static constexpr auto kOnesThenZeros = [] {
    std::array<uint8_t, 2 * sizeof(Start)> bytes{};
    std::fill_n(bytes.begin(), sizeof(Start), UINT8_MAX);
    return bytes;
  }();
  const Start* const tree = self.tree_.data();
  const size_t leaves = self.tree_.size();
  std::array<Start, kBatchKeys> starts;
  std::array<uint32_t, kBatchKeys> nodes;
  for (size_t i = 0; i < kBatchKeys; ++i) {
    const KeyRef& key = keys[std::min(i, keys.size() - 1)];
    Bytes bytes;
    Bytes kept;
    std::memcpy(&bytes, text + key.offset, sizeof bytes);
    std::memcpy(&kept, &kOnesThenZeros[sizeof kept - std::min<size_t>(key.length, sizeof kept)], sizeof kept);
    bytes &= kept;
    std::memcpy(&starts[i], &bytes, sizeof bytes);
  }
  constexpr size_t kGroupKeys = 8;  // whose nodes stay in registers
#pragma nounroll
  for (size_t first = 0; first < kBatchKeys; first += kGroupKeys) {
    std::array<size_t, kGroupKeys> group;
    group.fill(1);
    for (size_t level = leaves; level > 1; level /= 2) {
#pragma unroll
      for (size_t i = 0; i < kGroupKeys; ++i) {
        const Start& start = starts[first + i];
        const Start& splitter = *computed(&tree[group[i]]);
        const size_t at = std::countr_one(Window(&start).equal(Window(&splitter))) % sizeof(Start);
        group[i] = computed(2 * group[i]) + (start[at] >= splitter[at] ? 1 : 0);
      }
    }
#pragma unroll
    for (size_t i = 0; i < kGroupKeys; ++i) nodes[first + i] = computed(group[i]);
  }
  for (size_t i = 0; i < keys.size(); ++i) {
    buckets[i] = std::min(nodes[i] - leaves, self.splitters_.size());
    // At its last turn to the right, the key passed the splitter below it. Equal starts have settled nothing.
    const Start& below = tree[nodes[i] >> (std::countr_zero(nodes[i]) + 1)];
    if (Window(&starts[i]).equal(Window(&below)) != UINT64_MAX || buckets[i] == 0) [[likely]]
      continue;
    const auto first = self.splitters_.begin();
    buckets[i] = std::upper_bound(first + self.first_alike_[buckets[i] - 1], first + buckets[i],
                                  std::string_view(text + keys[i].offset, keys[i].length)) -
                 first;
  }
}

void SplitterTree::classify(const char* text, std::span<const KeyRef> keys, uint32_t* buckets) const {
  run_fastest<descend>(*this, text, keys, buckets);
}

void choose_splitters(SortedKeyCursor sample, uint64_t sample_bytes, size_t buckets, size_t most_bytes,
                      std::vector<std::string>& splitters) {
  const uint64_t stride = std::max<uint64_t>(sample_bytes / std::max<size_t>(buckets, 2), 1);
  uint64_t passed_bytes = 0;  // since the last splitter
  for (size_t bytes = 0; bytes <= most_bytes && sample.next();) {
    const Entry& entry = sample.entry();
    const uint64_t weight = (entry.key.size() + 1) * entry.count;
    if (weight >= stride) {
      bytes += 2 * splitters.emplace_back(entry.key).size();
      splitters.emplace_back(entry.key) += '\0';
      passed_bytes = 0;
      continue;
    }
    if (passed_bytes >= stride) {
      bytes += splitters.emplace_back(entry.key.substr(0, entry.lcp + 1)).size();
      passed_bytes -= stride;
    }
    passed_bytes += weight;
  }
}

}  // namespace prefixsort
