#pragma once

#include <functional>

#include "base/disk_call.h"
#include "base/error.h"
#include "input/roots.h"
#include "protocol/backup.pb.h"

namespace prefixsort {

// The folder or S3 prefix that has a table's backups. A file that is absent throws kMissing, and one that is
// damaged kCorrupt, by name. Thread-safe.
class BackupPlace {
 public:
  static constexpr const char* kFiles = "files/";
  // Files are read, written and summed in chunks of this size.
  static constexpr size_t kChunkBytes = 256 << 10;
  using Take = std::function<void(std::string_view)>;
  using Give = std::function<void(const Take&)>;

  struct Options {
    Roots roots;
    Path scratch;
    Storage storage = Storage::kOutput;
    std::function<void()> check = [] {};  // called often, and may throw to stop
  };
  BackupPlace(const std::string& path, Options options);

  const std::string& path() const { return path_; }  // ended by a slash
  const Path& scratch() const { return options_.scratch; }
  void check() const { options_.check(); }

  // A *stamp* is a hash of what the store says of a file, so it changes whenever the file is written.
  struct Listed {
    std::string name;
    uint64_t bytes = 0;
    uint64_t stamp = 0;
    bool is_folder = false;
  };
  // Of the place itself, for "", or of kFiles, which may have more names than fit in memory.
  void list(const std::string& folder, const std::function<void(const Listed&)>& take) const;
  Listed look_up(const std::string& name) const;  // all 0 if it is absent
  void remove(const std::string& name) const;
  // No write makes a folder, since a node that has just lost the mount would do so on its own disk.
  void make_folders() const;
  // Makes all names durable, and all removals.
  void sync() const;

  // A *note* is a small file that has its own checksum. Release 0.8.0 refuses one of the second format.
  enum class Format : uint8_t { kFirst = 1, kSecond };
  std::string read_note(const std::string& name) const;
  void write_note(const std::string& name, const std::string& bytes, Format format) const;
  // Of several that write one name, the first wins.
  void write_note_once(const std::string& name, const std::string& bytes, Format format) const;

  // All other files are named for their checksums, so whoever writes a name writes the same bytes.
  static std::string name_of(const pb::BackupFile& file);
  // Of a name that starts as those do. It has no size.
  static std::optional<pb::BackupFile> parse_name(const std::string& name);
  static pb::BackupFile describe(uint64_t chain, uint64_t number, const Give& give);
  static Give give_text(std::string_view bytes);
  bool has(const pb::BackupFile& file) const { return look_up(name_of(file)).bytes == file.bytes(); }
  void write(const pb::BackupFile& file, const Give& give) const;
  // Damage throws only after the last chunk.
  void read(const pb::BackupFile& file, const Take& take) const;
  std::string read(const pb::BackupFile& file) const;

 private:
  void read_chunks(const std::string& name, const Take& take) const;
  void write_chunks(const std::string& name, uint64_t bytes, const Give& give) const;

  Options options_;
  std::string path_;
};

// Whether it is one of those two errors.
bool is_damage(const std::exception& error);
// A file that cannot be read, as on a bad sector, is as good as damaged. Throws if the error says nothing of
// the file.
Error as_damage(const Error& error);

}  // namespace prefixsort
