#include "job/known_files.h"

#include "base/keyed_hash.h"

namespace prefixsort {
namespace {

// It goes to every node that sorts.
constexpr size_t kMostKnownSetBytes = 8 << 10;

}  // namespace

pb::InputSummary with_dropped_lines(pb::InputSummary summary, const pb::InputSummary& more) {
  summary.set_header_lines(summary.header_lines() + more.header_lines());
  summary.set_header_bytes(summary.header_bytes() + more.header_bytes());
  summary.set_removed_lines(summary.removed_lines() + more.removed_lines());
  summary.set_removed_bytes(summary.removed_bytes() + more.removed_bytes());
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

void DigestSum::add(const pb::FileDigests& digests, uint64_t offset) {
  for (const pb::FileDigests::Part& part : digests.parts()) {
    const auto [entry, fresh] = files_.try_emplace(offset + part.position(), part.file());
    if (fresh) continue;
    pb::InputFiles::File& file = entry->second;
    file.set_digest(to_bytes(to_hash(file.digest()) + to_hash(part.file().digest())));
    file.set_text_bytes(file.text_bytes() + part.file().text_bytes());
  }
}

std::optional<std::map<uint64_t, uint64_t>> find_known(const pb::InputFiles& base, const DigestSum& tonight) {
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

std::vector<pb::FileListing> listings_to_digest(const pb::InputFiles& base, const Listings& listings,
                                                uint64_t most_files) {
  Ids sizes;
  for (const auto& [node, listed] : listings) {
    if (static_cast<uint64_t>(listed.sizes_size()) != listed.listing().files()) return {};
    sizes.insert(sizes.end(), listed.sizes().begin(), listed.sizes().end());
  }
  const std::optional<Ids> candidates = find_candidates(base, sizes);
  if (!candidates || sizes.size() > most_files) return {};
  std::vector<pb::FileListing> wanted;
  uint64_t at = 0;
  for (const auto& [node, listed] : listings) {
    Ids others;
    for (uint64_t position = 0; position < listed.listing().files(); ++position) {
      if (!std::ranges::binary_search(*candidates, at++)) others.push_back(position);
    }
    if (others.size() == listed.listing().files()) continue;
    *wanted.emplace_back(listed.listing()).mutable_known() = to_id_set(others);
    if (wanted.back().known().ByteSizeLong() > kMostKnownSetBytes) return {};
  }
  return wanted;
}

bool mark_known(const pb::InputFiles& base, const DigestSum& digests, Listings& listings) {
  const auto known = find_known(base, digests);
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
    *listing.mutable_known() = to_id_set(own);
    if (listing.known().ByteSizeLong() > kMostKnownSetBytes) return false;
  }
  listings = std::move(marked);
  return true;
}

}  // namespace prefixsort
