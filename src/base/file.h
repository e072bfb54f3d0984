#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace prefixsort {

using Path = std::filesystem::path;

// An open file. All of the service's own disk traffic passes through here, by plain libc calls, so
// tests can swap the disk by preloading a library. Failures throw kMissing or kDisk and name the file.
class File {
 public:
  static File open(const Path& path);
  static File create(const Path& path, unsigned mode = 0600);  // empties an existing file
  static File open_for_writing(const Path& path);              // keeps an existing file's bytes
  static File temporary(const Path& folder);                   // has no name, so a crash leaves nothing

  File() = default;
  File(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  bool is_open() const { return descriptor_ >= 0; }
  int descriptor() const { return descriptor_; }
  const Path& path() const { return path_; }
  uint64_t size() const;

  // Reads exactly `size` bytes. A file that ends first is kCorrupt.
  void read_at(uint64_t offset, char* out, size_t size) const;
  std::string read_at(uint64_t offset, size_t size) const;
  void write_at(uint64_t offset, std::string_view bytes) const;
  // Starts writing dirty pages without waiting, so that a later sync is short.
  void start_sync() const;
  // Writes dirty pages and waits for them. They are not yet durable.
  void write_back() const;
  void sync() const;
  // Frees the pages that the kernel has cached and written.
  void drop_cache() const;
  // Asks whoever fills this new file to keep it out of the page cache: see direct_io.h.
  File bypassing_cache(bool wanted) && {
    should_bypass_cache_ = wanted;
    return std::move(*this);
  }
  bool should_bypass_cache() const { return should_bypass_cache_; }

 private:
  int descriptor_ = -1;
  bool should_bypass_cache_ = false;
  Path path_;
};

void sync_folder(const Path& folder);
// Makes the folder and any missing parents, durably.
void make_folder(const Path& folder);
// Syncs `from`, renames it and syncs the folder: `to` then survives a power cut, whole.
void publish_file(const Path& from, const Path& to);
struct Owner {
  unsigned user = 0;
  unsigned group = 0;
};
// Replaces the file atomically and durably.
void write_file(const Path& path, std::string_view bytes, unsigned mode = 0600,
                std::optional<Owner> owner = {});
std::string read_file(const Path& path);

}  // namespace prefixsort
