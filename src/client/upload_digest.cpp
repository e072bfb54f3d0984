#include "client/upload_digest.h"

#include <mutex>
#include <numeric>

#include "input/file_digest.h"
#include "load/chunk_file.h"
#include "protocol/ids.h"
#include "sorter/crew.h"

namespace prefixsort {

// Only the user's own requests are compared, so the key is no secret.
std::string digest_files(const std::vector<FixedFile>& files, size_t threads) {
  const std::string key(KeyedHash::kSecretBytes, 'k');
  std::vector<Hash128> digests(files.size());
  Crew().share(files.size(), threads, [&](size_t at) {
    const InputFile file = files[at].open();
    digests[at] = KeyedHash(key)(to_bytes(FileDigester(file, key).finish()));
  });
  return to_bytes(std::accumulate(digests.begin(), digests.end(), Hash128{0}));
}

Totals total_lines(InputPieces pieces, const LineReaderOptions& reading) {
  LineReader lines(std::move(pieces), reading);
  std::string buffer(kMaxKeyBytes + 1, '\0');
  Totals totals;
  while (const size_t size = lines.read(buffer.data(), buffer.size()))
    totals += totals_of({buffer.data(), size});
  return totals;
}

Totals total_known_lines(const pb::InputSummary& version, const std::vector<FixedFile>& files,
                         size_t threads) {
  if (version.header_lines() + version.removed_lines() == 0) return to_totals(version.totals());
  std::mutex mutex;
  Totals totals;
  Crew().share(files.size(), threads, [&](size_t at) {
    const Totals of_file = total_lines(open_fixed({files[at]}), {});
    const std::lock_guard lock(mutex);
    totals += of_file;
  });
  return totals;
}

}  // namespace prefixsort
