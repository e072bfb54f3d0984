#include "client/known_files.h"

#include <mutex>

#include "input/file_digest.h"
#include "load/digests.h"
#include "sorter/crew.h"

namespace prefixsort {

NewFiles find_new_files(const pb::BaseFiles& base, const std::vector<Path>& paths, size_t threads) {
  NewFiles files;
  Ids sizes;
  for (const Path& path : paths) sizes.push_back(File::open(path).size());

  std::optional<std::map<uint64_t, uint64_t>> known;
  const std::optional<Ids> candidates = find_candidates(base.files(), sizes);
  if (candidates && !candidates->empty()) {
    std::mutex mutex;
    pb::FileDigests digests;
    Crew().share(candidates->size(), threads, [&](size_t at) {
      const uint64_t position = (*candidates)[at];
      const InputFile file = File::open(paths[position]);
      const PieceDigest digest{position, file.size(), FileDigester(file, base.files().secret()).finish()};
      const std::lock_guard lock(mutex);
      add_digest(digest, digests);
    });
    DigestSum sum;
    sum.add(digests);
    known = find_known(base.files(), sum);
  }
  if (known) files.base_job = base.job();
  for (uint64_t position = 0; position < paths.size(); ++position) {
    if (known && known->contains(position)) continue;
    files.paths.push_back(paths[position]);
    files.bytes += sizes[position];
  }
  return files;
}

}  // namespace prefixsort
