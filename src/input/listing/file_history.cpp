#include "input/listing/file_history.h"

#include <fcntl.h>

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "base/log.h"
#include "format/fixed_record.h"
#include "input/file_digest.h"
#include "input/file_status.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

// Names are hashes already, but damaged ones must spread too, or no growth would part them.
uint64_t page_of(uint64_t name, uint64_t pages) { return checksum(bytes_of(name)) % pages; }

}  // namespace

FileHistory::FileHistory(Path path, std::string secret, std::chrono::milliseconds least_age)
    : path_(std::move(path)), secret_(std::move(secret)), least_age_(least_age) {
  std::error_code absent;
  const uint64_t bytes = fs::file_size(path_, absent);
  if (absent) return;
  guarded([&] {
    file_ = File::open_for_writing(path_);
    pages_ = std::bit_floor(bytes / sizeof(Page));
    ::posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_WILLNEED);  // its pages are read in no order
  });
}

// Takes the lock. After a failure the disk is left alone, so that a million files do not log one each.
void FileHistory::guarded(const std::function<void()>& step) {
  const std::lock_guard lock(mutex_);
  try {
    if (!failed_) step();
  } catch (const Error& error) {
    failed_ = true;
    log("file_history_failed", "{}", error.what());
  }
}

uint64_t FileHistory::name_of(const ListedFile& file) const {
  return std::max<uint64_t>(1, static_cast<uint64_t>(hash_(file.path)));
}

Hash128 FileHistory::status_of(const ListedFile& file) {
  const auto [mount, is_new] = mounts_.try_emplace(file.device);
  if (const std::string name = is_new ? mount_of(file.device) : ""; !name.empty())
    mount->second = checksum(name);
  if (mount->second == 0) return 0;
  return hash_(
      bytes_of(std::array{mount->second, file.inode, file.bytes, file.modified_ns, file.changed_ns}));
}

void FileHistory::read_page(uint64_t number) {
  file_.read_at(number * sizeof(Page), reinterpret_cast<char*>(page_.data()), sizeof(Page));
}

FileHistory::Entry FileHistory::to_query(const ListedFile& file) {
  const std::lock_guard lock(mutex_);
  return {.name = name_of(file), .status = status_of(file)};
}

// Replaces each by what is stored. Its status stays only if the digest holds.
void FileHistory::look_up(std::span<Entry> queries) {
  std::vector<std::pair<uint64_t, Entry*>> by_page;
  size_t done = 0;
  guarded([&] {
    if (pages_ == 0) return;
    for (Entry& query : queries) by_page.emplace_back(page_of(query.name, pages_), &query);
    std::ranges::sort(by_page);
    for (; done < by_page.size(); ++done) {
      const auto [page, query] = by_page[done];
      if (done == 0 || by_page[done - 1].first != page) read_page(page);
      const auto* const entry = std::ranges::find(page_, query->name, &Entry::name);
      const Hash128 status = std::exchange(*query, entry == page_.end() ? Entry() : *entry).status;
      if (query->status != status) query->status = 0;
    }
  });
  if (done < queries.size()) std::ranges::fill(queries, Entry());
}

FileHistory::Recalled FileHistory::to_recalled(const Entry& found) {
  return {found.generation, found.stored_bytes, found.text_bytes,
          found.status != 0 ? std::optional(found.digest) : std::nullopt};
}

FileHistory::Recalled FileHistory::recall(const ListedFile& file) {
  Entry entry = to_query(file);
  look_up({&entry, 1});
  return to_recalled(entry);
}

std::function<FileHistory::Recalled()> FileHistory::recall_each(FileList::Reader files) {
  constexpr size_t kFilesAtOnce = 16 << 10;  // which take about a megabyte
  return [this, files = std::move(files), batch = std::vector<Entry>(), given = size_t{0}]() mutable {
    if (given == batch.size()) {
      batch.clear();
      while (batch.size() < kFilesAtOnce && files.next()) batch.push_back(to_query(files.file()));
      look_up(batch);
      given = 0;
    }
    return to_recalled(batch.at(given++));
  };
}

void FileHistory::update(uint64_t name, const std::function<void(Entry&)>& change) {
  if (pages_ == 0) grow(1);
  for (;; grow(2 * pages_)) {
    read_page(page_of(name, pages_));
    const auto* const place =
        std::ranges::find_if(page_, [&](const Entry& one) { return one.name == name || one.name == 0; });
    if (place == page_.end()) continue;
    Entry entry = place->name == name ? *place : Entry{name};
    change(entry);
    if (bytes_of(entry) != bytes_of(*place))
      file_.write_at((page_of(name, pages_) * sizeof(Page)) + ((place - page_.data()) * sizeof(Entry)),
                     bytes_of(entry));
    return;
  }
}

// A new page takes its entries from one old page. Damaged ones, which belong elsewhere, are dropped.
void FileHistory::grow(uint64_t pages) {
  const Path draft = Path(path_) += ".new";
  const File grown = File::create(draft);
  for (uint64_t number = 0; number < pages; ++number) {
    std::string page;
    if (pages_ > 0) read_page(number % pages_);
    for (const Entry& entry : page_) {
      const bool repeats = &entry != page_.data() && entry.name == page_[0].name;
      if (pages_ > 0 && entry.name != 0 && page_of(entry.name, pages) == number && !repeats)
        page += bytes_of(entry);
    }
    page.resize(sizeof(Page));
    grown.write_at(number * sizeof(Page), page);
  }
  if (pages_ > 0) grown.sync();
  if (::rename(draft.c_str(), path_.c_str()) != 0) fail(Fault::kDisk, "cannot rename {}", draft.string());
  file_ = File::open_for_writing(path_);
  pages_ = pages;
}

void FileHistory::reserve(uint64_t files) {
  constexpr uint64_t kFilesPerPage = 40;  // fuller ones would often overflow
  const uint64_t pages = std::bit_ceil(files / kFilesPerPage);
  guarded([&] {
    if (pages > pages_) grow(pages);
  });
}

void FileHistory::note_generation(const ListedFile& file, uint64_t generation) {
  guarded([&] {
    update(name_of(file), [&](Entry& entry) {
      entry.generation = std::min(entry.generation, generation);
      entry.stored_bytes = file.bytes;
    });
  });
}

// A file that changes during the read has another status from then on, so its digest is never recalled.
std::optional<FileHistory::Entry> FileHistory::before_reading(const InputPiece& piece) {
  if (!piece.is_whole()) return std::nullopt;
  struct stat status{};
  const bool has_status = [&] {
    const DiskCall call(Storage::kInput);
    return ::fstat(piece.file.descriptor(), &status) == 0;
  }();
  const ListedFile file = listed_file(piece.file.path(), status);
  const bool settled = has_status &&
                       std::chrono::nanoseconds(file.changed_ns) + least_age_ <=
                           std::chrono::system_clock::now().time_since_epoch() &&
                       await_writers(piece.file.descriptor());
  const std::lock_guard lock(mutex_);
  return Entry{.name = name_of(file), .status = settled ? status_of(file) : 0};
}

void FileHistory::note_digest(const Entry& read, Hash128 digest, uint64_t text_bytes) {
  guarded([&] {
    update(read.name, [&](Entry& entry) {
      if (text_bytes != kUnknown || entry.digest != digest) entry.text_bytes = text_bytes;
      entry.status = read.status;
      entry.digest = digest;
    });
  });
}

Hash128 FileHistory::read_digest(const InputPiece& piece, const std::function<void()>& check) {
  const std::optional<Entry> read = before_reading(piece);
  const Hash128 digest = FileDigester(piece.file, secret_, piece.begin, piece.end).finish(check);
  if (read) note_digest(*read, digest, kUnknown);
  return digest;
}

void FileHistory::watch(InputPieces& pieces, LineReaderOptions& options) {
  const auto open = std::make_shared<std::map<uint64_t, Entry>>();  // by position
  pieces = [this, open, next = std::move(pieces)] {
    std::optional<InputPiece> piece = next();
    if (const std::optional<Entry> read = piece ? before_reading(*piece) : std::nullopt) {
      const std::lock_guard lock(mutex_);
      (*open)[piece->position] = *read;
    }
    return piece;
  };
  options.take_digest = [this, open, take = std::move(options.take_digest)](const PieceDigest& piece) {
    std::unique_lock lock(mutex_);
    const auto read = open->extract(piece.position);
    lock.unlock();
    if (read) note_digest(read.mapped(), piece.digest, piece.text_bytes);
    take(piece);
  };
}

std::shared_ptr<FileHistory> FileHistories::open(const std::string& secret) {
  const std::lock_guard lock(mutex_);
  std::erase_if(open_, [](const auto& one) { return one.second.expired(); });
  std::shared_ptr<FileHistory> history = open_[secret].lock();
  if (history) return history;
  const Path path = folder_ / fmt::format("{:032x}", KeyedHash(secret)("history"));
  std::error_code absent;
  fs::last_write_time(path, fs::file_time_type::clock::now(), absent);
  if (absent) make_room();
  open_[secret] = history = std::make_shared<FileHistory>(path, secret);
  return history;
}

void FileHistories::make_room() const try {
  constexpr uint64_t kLeastCountedBytes = 256 << 10;  // which limits their number
  if (!fs::is_directory(folder_)) {
    fs::remove(folder_);  // release 0.4.0 kept a file of digests under this name
    fs::create_directory(folder_);
  }
  std::set<std::pair<fs::file_time_type, Path>, std::greater<>> newest_first;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_))
    newest_first.emplace(entry.last_write_time(), entry.path());
  uint64_t bytes = 0;
  for (const auto& [time, path] : newest_first) {
    bytes += std::max<uint64_t>(fs::file_size(path), kLeastCountedBytes);
    if (bytes > most_bytes_) fs::remove(path);
  }
} catch (const fs::filesystem_error& error) {
  log("file_history_failed", "{}", error.what());
}

}  // namespace prefixsort
