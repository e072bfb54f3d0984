#include "client/upload_digest.h"

#include <numeric>

#include "input/file_digest.h"
#include "load/chunk_file.h"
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

}  // namespace prefixsort
