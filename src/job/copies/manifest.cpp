#include "job/copies/manifest.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace prefixsort {
namespace {

void sort_unique(Ids& ids) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

bool has_all_prefixes(const LineSums& sums) { return sums.empty_ranges == 0 && sums.lacking_prefixes == 0; }

}  // namespace

LineSums LineSums::of(const pb::Manifest::Range& line) {
  const bool is_empty = line.parts() == 0;
  return {to_totals(line.kept()),   line.parts(),       line.distinct_keys(),
          line.front_coded_bytes(), is_empty ? 1U : 0U, !is_empty && !line.has_prefix_sum() ? 1U : 0U,
          line.prefix_sum()};
}

LineSums& LineSums::operator+=(const LineSums& other) {
  kept += other.kept;
  parts += other.parts;
  distinct_keys += other.distinct_keys;
  front_coded_bytes += other.front_coded_bytes;
  empty_ranges += other.empty_ranges;
  lacking_prefixes += other.lacking_prefixes;
  prefix_sum += other.prefix_sum;
  return *this;
}

PrefixSum prefixes_of_empty_range(const KeyList& splitters, size_t range) {
  return PrefixSum::of_empty_range(range > 0 && range < splitters.size() ? splitters.lcp(range) : 0);
}

Manifest::Manifest(std::shared_ptr<const Manifest> below, Layer layer) : below_(std::move(below)) {
  const pb::Manifest& lines = *layer.lines;
  ranges_ = below_ ? below_->ranges_ : lines.ranges_size();
  if (below_) {
    layers_ = below_->layers_;
    groups_ = below_->groups_;
  }
  layers_.push_back(std::move(layer));
  groups_.resize((ranges_ + kGroupRanges - 1) / kGroupRanges);
  const Ids numbers = to_ids(lines.numbers());
  const auto number_of = [&](int at) { return below_ ? numbers.at(at) : static_cast<uint64_t>(at); };
  for (int at = 0; at < lines.ranges_size();) {
    const size_t number = number_of(at) / kGroupRanges;
    Group group = groups_.at(number) ? *groups_[number] : Group();
    for (; at < lines.ranges_size() && number_of(at) / kGroupRanges == number; ++at) {
      invariant(number_of(at) < ranges_, "a layer replaces only lines that there are");
      group.lines[number_of(at) % kGroupRanges] = &lines.ranges(at);
    }
    add_up(number, group);
    groups_[number] = std::make_shared<const Group>(std::move(group));
  }
  first_parts_.reserve(groups_.size());
  for (const auto& group : groups_) {
    first_parts_.push_back(sums_.parts);
    sums_ += group->sums;
  }
}

void Manifest::add(Layer layer) {
  *this = Manifest(layers_.empty() ? nullptr : std::make_shared<const Manifest>(*this), std::move(layer));
}

RangeSpan Manifest::span_of_group(size_t number) const {
  const auto begin = static_cast<uint32_t>(number * kGroupRanges);
  return {begin, std::min(begin + kGroupRanges, ranges_)};
}

void Manifest::add_up(size_t number, Group& group) const {
  const RangeSpan span = span_of_group(number);
  group = {.lines = group.lines};
  for (size_t at = 0; at < span.end - span.begin; ++at) {
    const pb::Manifest::Range& line = *group.lines[at];
    group.parts_before[at] = group.sums.parts;
    group.sums += LineSums::of(line);
    if (has_all_prefixes(group.sums)) group.prefixes += PrefixSum(line);
    if (line.job() != 0) group.jobs.push_back(line.job());
  }
  sort_unique(group.jobs);
  group.jobs.shrink_to_fit();
}

void Manifest::walk(RangeSpan span, const auto& take_group, const auto& take_line) const {
  for (uint32_t at = span.begin; at < span.end;) {
    const RangeSpan whole = span_of_group(at / kGroupRanges);
    if (at == whole.begin && whole.end <= span.end && take_group(*groups_[at / kGroupRanges])) {
      at = whole.end;
    } else {
      take_line(at++);
    }
  }
}

LineSums Manifest::sums(RangeSpan span) const {
  LineSums all;
  const auto take_group = [&](const Group& group) {
    all += group.sums;
    return true;
  };
  walk(span, take_group, [&](uint32_t range) { all += LineSums::of(ranges(range)); });
  return all;
}

PrefixSum Manifest::prefixes(RangeSpan span, const KeyList& splitters) const {
  PrefixSum all;
  const auto take_group = [&](const Group& group) {
    if (has_all_prefixes(group.sums)) all += group.prefixes;
    return has_all_prefixes(group.sums);
  };
  walk(span, take_group, [&](uint32_t range) {
    const pb::Manifest::Range& line = ranges(range);
    all += line.parts() == 0 ? prefixes_of_empty_range(splitters, range) : PrefixSum(line);
  });
  return all;
}

Ids Manifest::ranges_where(const std::function<bool(const LineSums&)>& test) const {
  Ids found;
  walk(
      {0, ranges_}, [&](const Group& group) { return !test(group.sums); },
      [&](uint32_t range) {
        if (test(LineSums::of(ranges(range)))) found.push_back(range);
      });
  return found;
}

uint64_t Manifest::first_part(size_t range) const {
  const size_t number = range / kGroupRanges;
  return first_parts_[number] + groups_[number]->parts_before[range % kGroupRanges];
}

uint32_t Manifest::range_with_part(uint64_t part) const {
  const auto numbers = std::views::iota(0U, ranges_);
  const auto lies_before = [&](uint32_t range) { return first_part(range) + ranges(range).parts() <= part; };
  return static_cast<uint32_t>(std::ranges::partition_point(numbers, lies_before) - numbers.begin());
}

Ids Manifest::jobs() const {
  Ids all;
  for (const auto& group : groups_) {
    for (const uint64_t job : group->jobs) {
      if (all.empty() || all.back() != job) all.push_back(job);
    }
  }
  sort_unique(all);
  return all;
}

std::vector<uint32_t> Manifest::differences(const Manifest& other) const {
  invariant(ranges_ == other.ranges_, "versions that are compared have the same ranges");
  const auto segment_of = [](const Manifest& manifest, uint32_t range) {
    const pb::Manifest::Range& line = manifest.ranges(range);
    return std::pair(line.job() != 0 ? line.job() : manifest.layers_.back().job, line.attempt());
  };
  std::vector<uint32_t> found;
  for (size_t number = 0; number < groups_.size(); ++number) {
    if (groups_[number] == other.groups_[number]) continue;
    for (auto [range, end] = span_of_group(number); range < end; ++range) {
      if (segment_of(*this, range) != segment_of(other, range)) found.push_back(range);
    }
  }
  return found;
}

}  // namespace prefixsort
