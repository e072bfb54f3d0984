#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/file.h"

// What it takes for a file's status to tell whether its bytes have changed. See journal/digest-cache.md.
namespace prefixsort {

struct FileState {
  uint64_t bytes = 0;
  uint64_t modified_ns = 0;
  uint64_t changed_ns = 0;
  int64_t seen_us = steady_us();  // the file was in this state by then

  bool operator==(const FileState& other) const {
    return bytes == other.bytes && modified_ns == other.modified_ns && changed_ns == other.changed_ns;
  }
};

// Nothing unless it is a regular file. A network file system asks its server.
std::optional<FileState> state_of(int descriptor);
std::optional<FileState> state_of(const Path& path);

// As fstatat(2), but a network file system asks its server. A folder's cached entries then lapse if it has
// changed.
bool ask_status(int folder, const char* name, int flags, struct stat& status);

// The most by which a file system may have rounded this time down.
uint64_t longest_step_ns(uint64_t time_ns);

// The longest for which later changes may get this time too.
uint64_t longest_tick_ns(uint64_t time_ns);

// File times advance in ticks, of up to two seconds, so a write in the tick of the last one may leave them as
// they are. No clock here tells when a file server's tick ends, so this waits until the state is a tick old.
void await_next_tick(const FileState& state);

// False, with the reason in errno, if the file has a writer or this process cannot tell.
bool has_no_writer(int descriptor);

// Makes sure that any change from now on sets the file's times, on a file system that can. False if it fails.
bool await_writers(int descriptor);

// Of a file system's type, as statfs(2) gives it. FUSE may be either local or not.
bool is_networked(int64_t type);
bool may_be_networked(int64_t type);

// Differs between any two hosts, and boots. Empty if the kernel does not tell.
std::string boot_id();

// Names the present mount of a device, and no other since the machine was made. Empty unless the file system
// is ext4 or XFS: others may cache times, or not set them for a mapping.
std::string mount_of(uint64_t device);

[[noreturn]] void refuse_changed(std::string_view name);

}  // namespace prefixsort
