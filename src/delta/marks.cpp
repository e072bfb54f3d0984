#include "delta/marks.h"

#include <sodium.h>
#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

using Mark = std::array<char, crypto_shorthash_siphashx24_BYTES>;

constexpr size_t kFilterBits = 1 << 18;
constexpr uint32_t kFnvStart = 0x811c9dc5;

uint32_t extend_fnv(uint32_t fnv, std::string_view bytes) {
  for (const char byte : bytes) fnv = (fnv ^ static_cast<uint8_t>(byte)) * 0x01000193;
  return fnv;
}

Mark mark_of(std::string_view secret, std::string_view key) {
  if (secret.size() != crypto_shorthash_siphashx24_KEYBYTES) fail(Fault::kCorrupt, "a mark has no secret");
  const auto bytes = [](std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); };
  Mark mark;
  ::crypto_shorthash_siphashx24(reinterpret_cast<uint8_t*>(mark.data()), bytes(key), key.size(),
                                bytes(secret));
  return mark;
}

}  // namespace

std::string new_mark_secret() {
  std::string secret(crypto_shorthash_siphashx24_KEYBYTES, '\0');
  ::randombytes_buf(secret.data(), secret.size());
  return secret;
}

void append_mark(std::string_view secret, std::string_view key, std::string& marks) {
  marks.append(mark_of(secret, key).data(), kMarkBytes);
}

std::string prefix_mark(std::string_view secret, std::string_view prefix) {
  const std::array head = {static_cast<uint32_t>(prefix.size()), extend_fnv(kFnvStart, prefix)};
  std::string mark(reinterpret_cast<const char*>(head.data()), sizeof head);
  append_mark(secret, prefix, mark);
  return mark;
}

uint64_t most_mark_bytes(uint64_t node_memory_bytes) {
  return std::min<uint64_t>(node_memory_bytes / 32, 32 << 20);
}

MarkSteps fetch_mark_steps(uint64_t last, const std::function<pb::MarkRecord(const pb::Request&)>& ask) {
  MarkSteps steps;
  for (Ids unread(last == 0 ? 0 : 1, last); !unread.empty();) {
    pb::Request request;
    request.mutable_marks()->set_id(unread.back());
    request.mutable_marks()->mutable_read();
    unread.pop_back();
    pb::MarkRecord record = ask(request);
    unread.insert(unread.end(), record.before().begin(), record.before().end());
    std::move(record.mutable_steps()->rbegin(), record.mutable_steps()->rend(), std::back_inserter(steps));
  }
  std::ranges::reverse(steps);
  return steps;
}

Marks::Marks(MarkSteps steps) {
  std::map<std::string, size_t> counts;
  for (const pb::MarkStep& step : steps) counts[step.secret()] += step.removed().size() / kMarkBytes;
  for (const auto& [secret, count] : counts) removed_[secret].reserve(count);
  std::vector<bool> cleared;
  for (pb::MarkStep& held : steps) {
    const pb::MarkStep step = std::move(held);  // so that it is freed
    cleared.resize(numbers_);
    for (const uint64_t number : to_ids(step.cleared())) cleared.at(number) = true;
    secret_ = step.secret();
    add(step.spared(), secret_, spared_);
    add(step.removed(), secret_, removed_);
    for (const std::string& prefix : step.prefixes()) add_prefix(prefix);
  }
  cleared.resize(numbers_);
  for (Hashes* hashes : {&removed_, &spared_, &prefixes_}) {
    for (auto& [secret, list] : *hashes) {
      std::erase_if(list, [&](const Hash& hash) { return cleared[hash.number]; });
      std::ranges::sort(list);
      memory_bytes_ += list.capacity() * sizeof(Hash);
    }
    std::erase_if(*hashes, [](const auto& entry) { return entry.second.empty(); });
  }
}

Marks::Hash Marks::to_hash(const char* mark, uint32_t number) {
  Hash hash{.number = number};
  std::memcpy(&hash.high, mark, sizeof hash.high);
  std::memcpy(&hash.low, mark + sizeof hash.high, sizeof hash.low);
  return hash;
}

void Marks::add(std::string_view marks, const std::string& secret, Hashes& hashes) {
  std::vector<Hash>& list = hashes[secret];
  for (; marks.size() >= kMarkBytes; marks.remove_prefix(kMarkBytes))
    list.push_back(to_hash(marks.data(), numbers_++));
}

void Marks::add_prefix(std::string_view mark) {
  std::array<uint32_t, 2> head{};
  if (mark.size() != sizeof head + kMarkBytes) fail(Fault::kCorrupt, "a prefix's mark has the wrong size");
  std::memcpy(head.data(), mark.data(), sizeof head);
  if (const auto at = std::ranges::lower_bound(prefix_lengths_, head[0]);
      at == prefix_lengths_.end() || *at != head[0])
    prefix_lengths_.insert(at, head[0]);
  prefix_filter_.resize(kFilterBits);
  prefix_filter_[head[1] % kFilterBits] = true;
  add(mark.substr(sizeof head), secret_, prefixes_);
}

// Hashes are spread evenly, so the search starts where this one would lie, and widens from there.
void Marks::visit_numbers(const Hashes& hashes, std::string_view key, const auto& visit) {
  for (const auto& [secret, list] : hashes) {
    const Hash wanted = to_hash(mark_of(secret, key).data(), 0);
    const size_t guess = (wanted.high >> 32) * list.size() >> 32;
    size_t begin = guess;
    size_t end = guess;
    for (size_t step = 64; begin > 0 && list[begin - 1] >= wanted; step *= 4) begin -= std::min(begin, step);
    for (size_t step = 64; end < list.size() && list[end] < wanted; step *= 4)
      end = std::min(list.size(), end + step);
    for (const Hash* at = std::lower_bound(list.data() + begin, list.data() + end, wanted);
         at != list.data() + list.size() && at->high == wanted.high && at->low == wanted.low; ++at)
      visit(at->number);
  }
}

bool Marks::has_prefix_of(std::string_view key) const {
  std::optional<uint32_t> latest;
  uint32_t fnv = kFnvStart;
  for (uint32_t done = 0; const uint32_t length : prefix_lengths_) {
    if (length > key.size()) break;
    fnv = extend_fnv(fnv, key.substr(done, length - done));
    done = length;
    if (!prefix_filter_[fnv % kFilterBits]) continue;
    visit_numbers(prefixes_, key.substr(0, length),
                  [&](uint32_t number) { latest = std::max(latest.value_or(0), number); });
  }
  if (!latest) return false;
  bool is_spared = false;
  visit_numbers(spared_, key, [&](uint32_t number) { is_spared |= number > latest; });
  return !is_spared;
}

bool Marks::covers(std::string_view key) const {
  bool is_removed = has_prefix_of(key);
  if (!is_removed) visit_numbers(removed_, key, [&](uint32_t) { is_removed = true; });
  return is_removed;
}

void Marks::Clearing::add(std::string_view key) {
  visit_numbers(marks_.removed_, key, [&](uint32_t number) { cleared_[number] = true; });
  if (marks_.has_prefix_of(key)) append_mark(marks_.secret_, key, spared_);
}

pb::MarkStep Marks::Clearing::step() const {
  Ids numbers;
  for (uint32_t number = 0; number < cleared_.size(); ++number)
    if (cleared_[number]) numbers.push_back(number);
  pb::MarkStep step;
  if (numbers.empty() && spared_.empty()) return step;
  step.set_secret(marks_.secret_);
  *step.mutable_cleared() = to_id_set(numbers);
  step.set_spared(spared_);
  return step;
}

}  // namespace prefixsort
