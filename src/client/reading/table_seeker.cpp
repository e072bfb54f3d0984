#include "client/reading/table_seeker.h"

#include <ranges>

#include "base/clock.h"
#include "client/reading/table_cursor.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// The reply is a page of one key, which is the range's last if the place is past that.
pb::Request request_for_key(const std::string& key, int64_t keys_away) {
  pb::Request request;
  request.mutable_read_blocks()->set_key(key);
  request.mutable_read_blocks()->set_to("");
  request.mutable_read_blocks()->set_keys_away(keys_away);
  return request;
}

CopyCall::Accept with_first_key(std::function<void(const PageCursor&)> take) {
  return [take = std::move(take)](const std::string& reply) {
    PageCursor first(Page::verified(reply), KeyModel::none());
    if (!first.next()) fail(Fault::kCorrupt, "its copy ends too early");
    take(first);
  };
}

}  // namespace

std::string TableSeeker::key_at(size_t range, uint64_t ordinal) {
  TableCursor cursor(table_, {.slices = {{range, ordinal, ordinal + 1}}, .as_stored = true});
  return std::string(cursor.next() ? cursor.entry().key.substr(0, kMostKeyBytes) : "");
}

// How many pass a test that holds for a first stretch of them. The first is taken to.
size_t TableSeeker::count_ranges(const std::function<bool(const std::string&)>& test) {
  const std::lock_guard lock(mutex_);
  const auto rest = std::views::iota(std::min<size_t>(1, table_.ranges()), table_.ranges());
  return *std::ranges::partition_point(rest, [&](size_t range) {
    if (!first_keys_.contains(range)) first_keys_.emplace(range, key_at(range, 0));
    return test(first_keys_.at(range));
  });
}

std::vector<OrdinalSpan> TableSeeker::ranges_within(const KeyBounds& bounds) {
  const auto starts_before = [&](const std::string& first) {
    return first <= bounds.from && (first.size() < kMostKeyBytes || !bounds.from.starts_with(first));
  };
  const size_t begin = bounds.from.empty() ? 0 : std::max<size_t>(count_ranges(starts_before), 1) - 1;
  const size_t end =
      bounds.to ? count_ranges([&](const std::string& first) { return first < bounds.to; }) : table_.ranges();
  std::vector<OrdinalSpan> ranges;
  for (size_t range = begin; range < end; ++range) ranges.push_back(table_.whole(range));
  return ranges;
}

std::optional<std::string> TableSeeker::step(const std::string& key, int64_t keys) {
  const size_t start = count_ranges([&](const std::string& first) { return first < key; }) - 1;
  for (size_t range = start; range < table_.ranges(); range += keys < 0 ? -1 : 1) {
    if (auto found = step_within(range, key, keys); found && (keys < 0 ? *found < key : *found > key))
      return found;
  }
  return std::nullopt;
}

TableSeeker::Trimmed TableSeeker::trim(std::vector<OrdinalSpan> ranges, const KeyBounds& bounds) {
  if (ranges.empty()) return {};
  ranges.front().begin = keys_below(ranges.front().range, bounds.from);
  if (bounds.to) ranges.back().end = keys_below(ranges.back().range, *bounds.to);
  Trimmed trimmed{std::move(ranges)};
  for (const OrdinalSpan& span : trimmed.spans) trimmed.keys += span.end - span.begin;
  return trimmed;
}

uint64_t TableSeeker::keys_below(size_t range, const std::string& key) {
  uint64_t below = 0;
  const auto accept = with_first_key([&](const PageCursor& first) {
    below = first.ordinal() + (first.entry().key < key ? first.entry().count : 0);
  });
  CopyCall call(table_, range, request_for_key(key, 0));
  call.start_waiting();
  do {
    table_.note_step(range, true);
  } while (!call.poll(accept));
  return below;
}

std::optional<std::string> TableSeeker::step_within(size_t range, const std::string& key, int64_t keys) {
  constexpr int64_t kSpreadRetryMs = 500;
  std::string found;
  const auto accept =
      with_first_key([&](const PageCursor& first) { found = first.entry().key.substr(0, kMostKeyBytes); });
  // The key's own copies must not use up a step forwards.
  const std::string start = keys < 0 ? key : key + '\0';
  CopyCall call(table_, range, request_for_key(start, keys));
  call.start_waiting();
  int64_t next_spread_ms = 0;
  do {
    table_.note_step(range);
    try {
      if (steady_ms() >= next_spread_ms && call.wants_spread_copy())
        return step_in_spread_copy(range, start, keys);
    } catch (const Error&) {
      next_spread_ms =
          steady_ms() + kSpreadRetryMs;  // if the segments are out of reach too, their call says so
    }
  } while (!call.poll(accept));
  return found;
}

// Some of the files each take a share of the step, and the one that gets least far counts.
std::optional<std::string> TableSeeker::step_in_spread_copy(size_t range, const std::string& key,
                                                            int64_t keys) {
  constexpr int64_t kFilesAtOnce = 32;
  constexpr int64_t kTimeoutMs = 2'000;
  const auto check = [&] { table_.note_step(range); };
  const pb::SpreadView view = table_.locate_spread(range, check);
  std::vector<std::pair<NodeId, pb::FileName>> files;
  for (const auto& recovery : view.recovery_files()) files.emplace_back(recovery.node(), recovery.name());
  for (const uint64_t source : to_ids(view.sources()))
    files.emplace_back(origin_of(source), file_name(table_.summary().job(), pb::KIND_SOURCE, source));
  pb::Request request;
  pb::ReadKeys& read = *request.mutable_read_keys();
  read.mutable_bounds()->set_from(key);
  read.set_max_key_bytes(kMostKeyBytes);
  read.set_keys_away((keys / std::clamp<int64_t>(std::ssize(files), 1, kFilesAtOnce)) + (keys < 0 ? -1 : 1));
  std::set<std::string> found;
  Calls calls(table_.client().network(), check);
  for (auto file = files.begin(); file != files.end() && found.empty();) {
    for (; file != files.end() && calls.in_flight() < kFilesAtOnce; ++file) {
      *read.mutable_name() = file->second;
      calls.start(0, file->first, request, {.timeout_ms = kTimeoutMs});
    }
    while (calls.in_flight() > 0) {
      const auto page = parse<pb::KeyPage>(calls.next_success().reply.body);
      if (page.has_next()) found.insert(page.next());
    }
  }
  return found.empty() ? std::nullopt : std::optional(keys < 0 ? *found.rbegin() : *found.begin());
}

}  // namespace prefixsort
