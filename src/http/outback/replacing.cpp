#include "http/outback/replacing.h"

#include <map>
#include <thread>

#include "base/ascii.h"
#include "client/append.h"
#include "format/codec.h"
#include "http/http_error.h"
#include "http/outback/answer.h"
#include "http/outback/captures.h"
#include "http/outback/stored_lines.h"

namespace prefixsort {
namespace {

constexpr size_t kMostRemovedBytes = 2 << 20;  // by one merge

// The stored lines that some posted ones replace. Those must outlive it.
class StaleLines {
 public:
  explicit StaleLines(std::string_view lines) : posted_(split(lines, '\n')) {
    std::ranges::stable_sort(posted_, {}, start_in);
    for (const std::string_view line : posted_)
      if (starts_.empty() || starts_.back() != start_in(line)) starts_.emplace_back(start_in(line));
  }

  std::set<std::string> find(const ApiCall& call) {
    const std::string* current = nullptr;
    visit_stored(call, starts_, [&](const std::string& start, std::string_view line) {
      const auto posted = std::ranges::equal_range(posted_, std::string_view(start), {}, start_in);
      if (std::exchange(current, &start) != &start) {
        settle();
        for (const std::string_view one : posted)
          if (const auto record = record_of(CdxLine(one)))
            captures_[*record].posted = one;  // the last counts
      }
      add(line);
    });
    settle();
    return std::exchange(stale_, {});
  }
  bool has_more() const { return has_more_; }

 private:
  struct Capture {
    std::string_view posted;
    bool is_stored = false;
    std::vector<std::string> others;
  };

  static std::string_view start_in(std::string_view line) {
    return line.substr(0, line.find(' ', line.find(' ') + 1) + 1);
  }

  void add(std::string_view line) {
    const CdxLine stored(line);
    const auto found = captures_.find(record_of(stored).value_or(""));
    if (found == captures_.end()) return;
    Capture& capture = found->second;
    capture.is_stored |= line == capture.posted;
    if (line == capture.posted || in_posted_form(stored) == capture.posted) return;
    has_more_ |= bytes_ > kMostRemovedBytes;
    if (bytes_ <= kMostRemovedBytes) bytes_ += capture.others.emplace_back(line).size();
  }

  void settle() {
    for (auto& [record, capture] : std::exchange(captures_, {})) {
      for (std::string& line : capture.others) {
        if (capture.is_stored) {
          stale_.insert(std::move(line));
        } else {
          bytes_ -= line.size();
        }
      }
    }
  }

  std::vector<std::string_view> posted_;
  std::vector<std::string> starts_;
  std::map<std::string, Capture> captures_;  // of one start, by their records
  std::set<std::string> stale_;
  size_t bytes_ = 0;
  bool has_more_ = false;
};

// A post that has committed is not turned away. Its client would only send it again.
Gateway::Slot await_slot(const ApiCall& call, Gateway::Slot (Gateway::*take)()) {
  for (const auto check = call.watch_client();; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    try {
      return (call.gateway.*take)();
    } catch (const HttpError&) {
      check();
    }
  }
}

}  // namespace

void Replacer::note(std::string_view lines) {
  held_ += lines;
  if (!held_.empty() && (held_.size() > kMostSmallPostBytes || spilled_.is_open())) spill();
}

void Replacer::spill() {
  if (!spilled_.is_open()) spilled_ = File::temporary(call_.gateway.scratch());
  std::string packed;
  pack(std::exchange(held_, {}), Codec::kBalanced, packed);
  spilled_.write_at(offsets_.back(), packed);
  offsets_.push_back(offsets_.back() + packed.size());
}

void Replacer::remove_replaced() try {
  constexpr size_t kMostBytesWithoutTurn = 64 << 10;
  constexpr size_t kMostBatchBytes = 4 * kMostSmallPostBytes;
  if (!spilled_.is_open() && held_.size() <= kMostBytesWithoutTurn) {
    if (held_.empty()) return;
    const Gateway::Slot place = await_slot(call_, &Gateway::take_polling_place);
    return remove_replaced_by(std::move(held_), await_slot(call_, &Gateway::take_checking_turn), place);
  }
  if (!spilled_.is_open()) {
    Gateway::Slot turn;
    try {
      turn = call_.gateway.take_turn();
    } catch (const HttpError&) {
      spill();  // for a long wait
    }
    if (turn) return remove_replaced_by(std::move(held_), std::move(turn), nullptr);
  }
  // From the end, so that the last line of a capture stays.
  for (size_t end = offsets_.size() - 1; end > 0; --end) {
    Gateway::Slot turn = await_slot(call_, &Gateway::take_turn);
    std::string lines;
    unpack(spilled_.read_at(offsets_[end - 1], offsets_[end] - offsets_[end - 1]), kMostBatchBytes, lines);
    remove_replaced_by(std::move(lines), std::move(turn), nullptr);
  }
} catch (const Error& error) {
  fail(Fault::kUnreachable,
       "the lines were added, but older lines of the same captures may be left, so post them again: {}",
       error.what());
}

void Replacer::remove_replaced_by(std::string lines, Gateway::Slot turn, Gateway::Slot place) const {
  if (StaleLines(lines).find(call_).empty()) return;
  const ParkedText parked(call_, std::move(lines));
  if (!place) place = Gateway::only_place_of(turn);
  turn = nullptr;
  bool has_more = false;
  const auto find = [&] {
    const std::string text = parked.read();
    StaleLines stale(text);
    std::set<std::string> found = stale.find(call_);
    has_more = stale.has_more();
    return found;
  };
  while (remove_in_turn(call_, Remover::kPost, find) > 0 && has_more) continue;
}

}  // namespace prefixsort
