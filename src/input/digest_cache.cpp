#include "input/digest_cache.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/log.h"
#include "input/file_digest.h"
#include "input/file_status.h"

namespace prefixsort {
namespace {

struct Entry {
  Hash128 identity = 0;
  Hash128 digest = 0;
};
using Bucket = std::array<Entry, 8>;

off_t offset_of(Hash128 identity) {
  constexpr size_t kBuckets = 4096;
  return static_cast<off_t>(identity % kBuckets * sizeof(Bucket));
}

// What lies beyond the end of the file is empty.
Bucket read_bucket(const File& file, Hash128 identity) {
  Bucket bucket;
  return ::pread(file.descriptor(), &bucket, sizeof bucket, offset_of(identity)) < 0 ? Bucket() : bucket;
}

}  // namespace

std::optional<Hash128> DigestCache::identify(const InputPiece& piece, std::string_view secret) const {
  struct stat status{};
  if (piece.begin > 0 || piece.end != UINT64_MAX || ::fstat(piece.file.descriptor(), &status) != 0)
    return std::nullopt;
  const std::string mount = mount_of(status.st_dev);
  if (mount.empty()) return std::nullopt;
  const auto changed =
      std::chrono::seconds(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  if (changed + least_age_ > std::chrono::system_clock::now().time_since_epoch()) return std::nullopt;
  return KeyedHash(secret)(fmt::format("{} {} {} {} {}.{} {}", mount, status.st_dev, status.st_ino,
                                       status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                       changed.count()));
}

std::optional<Hash128> DigestCache::find(Hash128 identity) try {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : read_bucket(File::open(path_), identity)) {
    if (entry.identity == identity) return entry.digest;
  }
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

void DigestCache::enter(Hash128 identity, Hash128 digest) try {
  const std::lock_guard lock(mutex_);
  const File file = File::open_for_writing(path_);
  Bucket bucket = read_bucket(file, identity);
  auto* const replaced = std::ranges::find(bucket.begin(), bucket.end() - 1, identity, &Entry::identity);
  std::shift_right(bucket.begin(), replaced + 1, 1);
  bucket.front() = {identity, digest};
  file.write_at(offset_of(identity), {reinterpret_cast<const char*>(&bucket), sizeof bucket});
} catch (const Error& error) {
  log("digest_not_cached", "{}", error.what());
}

// A file that changes during the read has another identity from then on, so its entry is never found.
Hash128 DigestCache::digest(const InputPiece& piece, std::string_view secret,
                            const std::function<void()>& check) {
  const std::optional<Hash128> identity = identify(piece, secret);
  if (const std::optional<Hash128> known = identity ? find(*identity) : std::nullopt) return *known;
  const bool still = identity && await_writers(piece.file);
  const Hash128 digest = FileDigester(piece.file, secret, piece.begin, piece.end).finish(check);
  if (still) enter(*identity, digest);
  return digest;
}

void DigestCache::watch(InputPieces& pieces, LineReaderOptions& options) {
  const auto open = std::make_shared<std::map<uint64_t, Hash128>>();  // identities, by position
  pieces = [this, open, secret = options.secret, next = std::move(pieces)] {
    std::optional<InputPiece> piece = next();
    const std::optional<Hash128> identity = piece ? identify(*piece, secret) : std::nullopt;
    if (identity && await_writers(piece->file)) {
      const std::lock_guard lock(mutex_);
      (*open)[piece->position] = *identity;
    }
    return piece;
  };
  options.take_digest = [this, open, take = std::move(options.take_digest)](const PieceDigest& piece) {
    std::unique_lock lock(mutex_);
    const auto identity = open->extract(piece.position);
    lock.unlock();
    if (identity) enter(identity.mapped(), piece.digest);
    take(piece);
  };
}

}  // namespace prefixsort
