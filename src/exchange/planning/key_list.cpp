// Stored form, version 1: the byte 1, then one packed block of records: LCP, count, sized suffix.
#include "exchange/planning/key_list.h"

#include <ranges>

#include "base/varint.h"
#include "format/codec.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr char kVersion = 1;
constexpr size_t kMaxListBytes = 64 << 20;

}  // namespace

KeyList::KeyList(std::string_view stored) {
  if (stored.empty()) return;
  if (stored[0] != kVersion) fail(Fault::kCorrupt, "a list of keys is of a later version; upgrade this node");
  std::string raw;
  unpack(stored.substr(1), kMaxListBytes, raw);
  for (ByteReader fields(raw); !fields.done();) {
    const uint64_t lcp = fields.varint();
    const uint64_t count = fields.varint();
    append(lcp, fields.sized(), count);
  }
}

std::string KeyList::stored() const {
  if (items_.empty()) return {};
  std::string raw;
  for (size_t index = 0; index < size(); ++index) {
    append_varint(raw, items_[index].lcp);
    append_varint(raw, items_[index].count);
    append_varint(raw, suffix(index).size());
    raw += suffix(index);
  }
  std::string out(1, kVersion);
  pack(raw, Codec::kBalanced, out);
  return out;
}

void KeyList::add(std::string_view key, uint64_t count) {
  if (!items_.empty() && key == last_.view()) {
    items_.back().count += count;
    return;
  }
  invariant(key >= last_.view(), "a list of keys ascends");
  const size_t lcp = common_prefix(key, last_.view());
  append(lcp, key.substr(lcp), count);
}

void KeyList::append(size_t lcp, std::string_view suffix, uint64_t count) {
  last_.advance(lcp, suffix);
  suffixes_ += suffix;
  uint32_t donor = 0;
  if (lcp > 0) {
    donor = static_cast<uint32_t>(items_.size() - 1);
    while (items_[donor].lcp >= lcp) donor = items_[donor].donor;
  }
  items_.push_back({count, static_cast<uint32_t>(lcp), static_cast<uint32_t>(suffixes_.size()), donor});
}

size_t KeyList::bytes() const {
  constexpr size_t kNumberBytes = 12;
  return suffixes_.size() + (kNumberBytes * (items_.size() + 1));
}

uint64_t KeyList::total_count() const {
  uint64_t total = 0;
  for (const Item& item : items_) total += item.count;
  return total;
}

std::string_view KeyList::suffix(size_t index) const {
  const size_t begin = index == 0 ? 0 : items_[index - 1].suffix_end;
  return std::string_view(suffixes_).substr(begin, items_[index].suffix_end - begin);
}

std::string KeyList::key(size_t index) const {
  std::string key;
  spell(index, key);
  return key;
}

void KeyList::spell(size_t index, std::string& key) const {
  key.resize(items_[index].lcp + suffix(index).size());
  for (size_t missing = key.size(); missing > 0; index = items_[index].donor) {
    const size_t lcp = items_[index].lcp;
    suffix(index).copy(key.data() + lcp, missing - lcp);
    missing = lcp;
  }
}

size_t KeyList::count_while(const std::function<bool(std::string_view)>& test) const {
  const auto indexes = std::views::iota(size_t{0}, size());
  std::string key;
  const auto end = std::ranges::partition_point(indexes, [&](size_t index) {
    spell(index, key);
    return test(key);
  });
  return static_cast<size_t>(end - indexes.begin());
}

std::pair<uint32_t, uint32_t> KeyList::ranges_within(std::string_view from,
                                                     const std::optional<std::string>& to) const {
  const size_t first = count_while([&](std::string_view key) { return key <= from; });
  if (!to || first == size()) return {first, size()};
  return {first, key(first) >= *to ? first : count_while([&](std::string_view key) { return key < *to; })};
}

KeyList::Cursor::Cursor(const KeyList& list, size_t first) : list_(&list), next_(first) {
  if (first > 0 && first < list.size()) key_.advance(0, list.key(first - 1));
}

bool KeyList::Cursor::next() {
  if (next_ == list_->size()) return false;
  const Item& item = list_->items_[next_];
  key_.advance(item.lcp, list_->suffix(next_++));
  entry_ = {key_.view(), item.lcp, item.count};
  return true;
}

}  // namespace prefixsort
