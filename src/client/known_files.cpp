#include "client/known_files.h"

#include <mutex>
#include <set>

#include "input/file_digest.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

// A sum does not say which files it has, and a client remembers nothing. They are likely the oldest.
std::optional<Ids> guess_oldest(const FileEntry& sum, const std::vector<FixedFile>& files, const Ids& sizes) {
  std::vector<std::pair<uint64_t, uint64_t>> by_age;
  for (uint64_t position = 0; position < files.size(); ++position) {
    if (sizes[position] > 0) by_age.emplace_back(files[position].state->modified_ns, position);
  }
  if (by_age.size() < sum.count()) return std::nullopt;
  std::ranges::sort(by_age);
  Ids oldest;
  uint64_t bytes = 0;
  for (const auto& [time, position] : std::span(by_age).first(sum.count())) {
    oldest.push_back(position);
    bytes += sizes[position];
  }
  return bytes == sum.stored_bytes() ? std::optional(oldest) : std::nullopt;
}

// The positions of the base's files, if all of them are there.
std::set<uint64_t> find_base_files(const pb::InputFiles& base, const std::vector<FixedFile>& files,
                                   const Ids& sizes, size_t threads) {
  const std::optional<Ids> candidates =
      has_sum(base) ? guess_oldest(sum_of(base), files, sizes) : find_candidates(base, sizes);
  if (!candidates || candidates->empty()) return {};
  std::mutex mutex;
  DigestList digests(base.secret(), has_sum(base));
  Crew().share(candidates->size(), threads, [&](size_t at) {
    const uint64_t position = (*candidates)[at];
    const InputFile file = files[position].open();
    const PieceDigest digest{position, file.size(), FileDigester(file, base.secret()).finish()};
    const std::lock_guard lock(mutex);
    digests.add(digest);
  });
  JoinedDigests joined;
  joined.add(digests.finish());
  if (has_sum(base) && joined.equals(base)) return {candidates->begin(), candidates->end()};
  std::set<uint64_t> known;
  for (const auto& [position, text_bytes] : find_known(base, joined).value_or(std::map<uint64_t, uint64_t>()))
    known.insert(position);
  return known;
}

}  // namespace

NewFiles find_new_files(const pb::BaseFiles& base, const std::vector<FixedFile>& files, size_t threads) {
  NewFiles added;
  Ids sizes;
  sizes.reserve(files.size());
  for (const FixedFile& file : files) sizes.push_back(file.state->bytes);
  const std::set<uint64_t> known = find_base_files(base.files(), files, sizes, threads);
  if (!known.empty()) added.base_job = base.job();
  for (uint64_t position = 0; position < files.size(); ++position) {
    if (known.contains(position)) {
      added.known.push_back(files[position]);
      continue;
    }
    added.files.push_back(files[position]);
    added.bytes += sizes[position];
  }
  return added;
}

}  // namespace prefixsort
