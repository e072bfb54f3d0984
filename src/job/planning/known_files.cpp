#include "job/planning/known_files.h"

#include <fmt/format.h>

namespace prefixsort {
namespace {

constexpr uint64_t kMostSizesOfANode = 4096;
constexpr const char* kTooScattered = "naming its files among so many others would pass the byte bound";

// As a lister says which files it recalls.
pb::FileListing with_recalled(const pb::ListedInput& listed) {
  pb::FileListing listing = listed.listing();
  listing.MergeFrom(listed.recalled().marks());
  return listing;
}

}  // namespace

pb::InputSummary with_dropped_lines(pb::InputSummary summary, const pb::InputSummary& more) {
  summary.set_header_lines(summary.header_lines() + more.header_lines());
  summary.set_header_bytes(summary.header_bytes() + more.header_bytes());
  summary.set_removed_lines(summary.removed_lines() + more.removed_lines());
  summary.set_removed_bytes(summary.removed_bytes() + more.removed_bytes());
  summary.set_unchecked_objects(summary.unchecked_objects() + more.unchecked_objects());
  return summary;
}

std::optional<Ids> find_candidates(const pb::InputFiles& base, std::span<const uint64_t> sizes) {
  std::map<uint64_t, int64_t> missing;
  for (const pb::InputFiles::File& file : base.files()) ++missing[file.stored_bytes()];
  Ids candidates;
  for (uint64_t position = 0; position < sizes.size(); ++position) {
    const auto found = missing.find(sizes[position]);
    if (found == missing.end()) continue;
    --found->second;
    candidates.push_back(position);
  }
  if (std::ranges::any_of(missing, [](const auto& size) { return size.second > 0; })) return std::nullopt;
  return candidates;
}

std::optional<std::map<uint64_t, uint64_t>> find_known(const pb::InputFiles& base,
                                                       const JoinedDigests& tonight) {
  std::multimap<std::pair<uint64_t, std::string_view>, uint64_t> wanted;
  for (const pb::InputFiles::File& file : base.files())
    wanted.emplace(std::pair<uint64_t, std::string_view>(file.stored_bytes(), file.digest()),
                   file.text_bytes());
  std::map<uint64_t, uint64_t> known;
  for (const auto& [position, file] : tonight.files()) {
    const auto found = wanted.find({file.stored_bytes(), file.digest()});
    if (found != wanted.end()) known[position] = wanted.extract(found).mapped();
  }
  if (!wanted.empty()) return std::nullopt;
  return known;
}

FileMatcher::FileMatcher(pb::InputFiles base, uint64_t most_files)
    : base_(std::move(base)), sum_(sum_of(base_)), most_files_(most_files) {}

void FileMatcher::prepare(pb::ListInput& request) const {
  request.set_secret(base_.secret());
  request.set_generation(base_.generation() + 1);
  if (!has_sum(base_)) request.set_most_sizes(request.local() ? kMostSizesOfANode : 2 * most_files_);
}

std::vector<pb::FileListing> FileMatcher::guess(const Listings& listings) {
  uint64_t files = 0;
  uint64_t bytes = 0;
  bool has_digests = true;
  bool has_marks = true;
  bool has_sizes = !has_sum(base_) && count_files(base_) <= most_files_;
  std::string resized;
  for (const auto& [node, listed] : listings) {
    files += listed.recalled().sum().count();
    bytes += listed.recalled().sum().stored_bytes();
    has_digests = has_digests && !listed.recalled().lacks_digests();
    has_marks = has_marks && (listed.recalled().sum().count() == 0 || listed.recalled().marks().has_known());
    has_sizes = has_sizes && static_cast<uint64_t>(listed.sizes_size()) == listed.listing().files();
    if (resized.empty()) resized = listed.recalled().resized();
  }
  const bool recalls_all = files == sum_.count() && bytes == sum_.stored_bytes();
  why_not_ = resized.empty() ? "one of its files is gone or has changed" : resized + " has changed";
  if (files > 0 && recalls_all && has_marks && (has_digests || !has_sizes)) return guess_by_name(listings);
  if (has_sizes) return guess_by_content(listings);
  if (recalls_all && !has_marks) {
    why_not_ = kTooScattered;
  } else if (resized.empty()) {
    why_not_ = fmt::format(
        "nodes find {} of its {} files by name; among so many, files must keep their names and nodes", files,
        sum_.count());
  }
  return {};
}

std::vector<pb::FileListing> FileMatcher::guess_by_name(const Listings& listings) {
  way_ = Way::kByName;
  std::vector<pb::FileListing> wanted;
  pb::FileDigests recalled;
  for (const auto& [node, listed] : listings) {
    if (listed.recalled().lacks_digests()) {
      wanted.emplace_back(with_recalled(listed)).set_sums(true);
    } else if (is_sum(listed.recalled().sum())) {
      *recalled.add_parts()->mutable_file() = listed.recalled().sum();
    }
  }
  digests_.add(recalled);
  return wanted;
}

std::vector<pb::FileListing> FileMatcher::guess_by_content(const Listings& listings) {
  Ids sizes;
  for (const auto& [node, listed] : listings)
    sizes.insert(sizes.end(), listed.sizes().begin(), listed.sizes().end());
  const std::optional<Ids> candidates = find_candidates(base_, sizes);
  if (!candidates) return {};
  std::vector<pb::FileListing> wanted;
  uint64_t at = 0;
  bool fits = candidates->size() <= most_files_ + (most_files_ / 4);
  for (const auto& [node, listed] : listings) {
    Ids own;
    for (uint64_t position = 0; position < listed.listing().files(); ++position) {
      if (std::ranges::binary_search(*candidates, at++)) own.push_back(position);
    }
    if (own.empty()) continue;
    *wanted.emplace_back(listed.listing()).mutable_known() = to_id_set(own);
    fits = fits && wanted.back().known().ByteSizeLong() <= kMostKnownSetBytes;
  }
  if (!fits) {
    why_not_ = kTooScattered;
    return {};
  }
  if (!wanted.empty()) way_ = Way::kByContent;
  return wanted;
}

void FileMatcher::add(const pb::FileDigests& digests, NodeId lister) {
  digests_.add(digests, offset_of(lister));
  for (const pb::FileDigests::Part& part : digests.parts()) text_bytes_[lister] += part.file().text_bytes();
}

bool FileMatcher::mark_known(Listings& listings) {
  if (way_ == Way::kNone) return false;
  return way_ == Way::kByName ? mark_by_name(listings) : mark_by_content(listings);
}

bool FileMatcher::mark_by_name(Listings& listings) const {
  if (!digests_.equals(base_)) return false;
  for (auto& [node, listed] : listings) {
    pb::FileListing& listing = *listed.mutable_listing() = with_recalled(listed);
    listing.set_known_files(listed.recalled().sum().count());
    // The lister of shared files has read only some of them.
    listing.set_known_bytes((listings.size() == 1 ? sum_ : listed.recalled().sum()).text_bytes());
    if (listings.size() > 1 && text_bytes_.contains(node)) listing.set_known_bytes(text_bytes_.at(node));
  }
  return true;
}

bool FileMatcher::mark_by_content(Listings& listings) {
  const auto known = find_known(base_, digests_);
  if (!known) return false;
  Listings marked = listings;
  for (auto& [node, listed] : marked) {
    pb::FileListing& listing = *listed.mutable_listing();
    Ids own;
    const auto end = known->lower_bound(offset_of(node) + listing.files());
    for (auto file = known->lower_bound(offset_of(node)); file != end; ++file) {
      own.push_back(file->first - offset_of(node));
      listing.set_known_bytes(listing.known_bytes() + file->second);
    }
    listing.set_known_files(own.size());
    *listing.mutable_known() = to_id_set(own);
    if (listing.known().ByteSizeLong() > kMostKnownSetBytes) {
      why_not_ = kTooScattered;
      return false;
    }
  }
  listings = std::move(marked);
  return true;
}

}  // namespace prefixsort
