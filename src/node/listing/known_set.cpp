#include "node/listing/known_set.h"

#include <algorithm>

#include "base/error.h"
#include "job/planning/known_files.h"

namespace prefixsort {
namespace {

uint64_t time_of(const ListedFile& file, const pb::FileListing& marks) {
  return marks.known_by_change() ? file.changed_ns : file.modified_ns;
}

bool is_old(const ListedFile& file, const pb::FileListing& marks) {
  return marks.has_known_until_ns() && file.bytes > 0 && time_of(file, marks) <= marks.known_until_ns();
}

// Of the `count`th oldest file that has any bytes. It is found digit by digit, in little memory.
uint64_t nth_time(const Listing& all, uint64_t count, const pb::FileListing& marks) {
  constexpr int kDigitBits = 16;
  uint64_t digits = 0;
  for (int shift = 64 - kDigitBits; shift >= 0; shift -= kDigitBits) {
    std::vector<uint64_t> counts(size_t{1} << kDigitBits);
    digits <<= kDigitBits;
    all.for_each([&](const ListedFile& file) {
      const uint64_t digit = (time_of(file, marks) >> shift) ^ digits;
      if (file.bytes > 0 && digit < counts.size()) ++counts[digit];
    });
    for (size_t digit = 0; digit + 1 < counts.size() && counts[digit] < count; ++digits)
      count -= counts[digit++];
  }
  return digits;
}

// Positions ascend.
void append_id(uint64_t position, uint64_t& end, pb::IdSet& set) {
  if (set.stretches().empty() || position > end) {
    set.add_stretches(position - end);
    set.add_stretches(0);
  }
  ++*set.mutable_stretches()->rbegin();
  end = position + 1;
}

// Lists the files of which `is_old` is wrong. Returns whether that fits.
bool list_exceptions(const Listing& all, const Listing& rest, uint64_t most_bytes, pb::FileListing& marks) {
  pb::IdSet& set = *marks.mutable_known() = {};
  uint64_t end = 0;
  FileList::Reader others = rest.reader();
  bool has_other = others.next();
  all.for_each([&](const ListedFile& file) {
    const bool is_known = !has_other || others.file().position != file.position;
    if (!is_known) has_other = others.next();
    if (is_known != is_old(file, marks) && std::cmp_less_equal(set.stretches_size(), most_bytes))
      append_id(file.position, end, set);
  });
  return set.ByteSizeLong() <= most_bytes;
}

}  // namespace

std::optional<pb::FileListing> mark_known(const Listing& all, const Listing& rest, bool local) {
  // The catalogue holds every node's set of local files, but only one of shared files.
  const uint64_t most_bytes = local ? kMostKnownSetBytes / 8 : kMostKnownSetBytes;
  pb::FileListing marks;
  marks.set_rest_fingerprint(rest.fingerprint());
  if (list_exceptions(all, rest, most_bytes, marks)) return marks;
  for (const bool by_change : {false, true}) {
    if (by_change && !local) break;  // another node may see copies, with other times of change
    marks.set_known_by_change(by_change);
    marks.set_known_until_ns(nth_time(all, all.files() - rest.files(), marks));
    if (list_exceptions(all, rest, most_bytes, marks)) return marks;
  }
  return std::nullopt;
}

Listing select_files(const Listing& all, const pb::FileListing& marks, bool known) {
  const auto& stretches = marks.known().stretches();
  const bool takes_all = stretches.empty() && !marks.has_known_until_ns() && !known;
  // Gaps and stretches take turns.
  auto takes = [&, passed = 0, end = uint64_t{0}](const ListedFile& file) mutable {
    while (file.position >= end && passed < stretches.size()) end += stretches[passed++];
    const bool is_listed = file.position < end && passed % 2 == 0;
    return (is_listed != is_old(file, marks)) == known;
  };
  Listing files = takes_all ? all : all.select(takes);
  // As for a job that release 0.6.0 began, which left a long set to each node's memory.
  if (!known && marks.has_rest_fingerprint() && files.fingerprint() != marks.rest_fingerprint())
    fail(Fault::kFailed, "this node cannot tell which files the table has; submit again");
  return files;
}

}  // namespace prefixsort
