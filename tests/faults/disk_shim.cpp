// A library for LD_PRELOAD that notes what a process has made durable, and makes its disk misbehave.
//
// DISK_SHIM_DATA is the folder to watch. DISK_SHIM_STATE is shared with disk.py, and holds
//
//   synced/INODE   a file's bytes, or a folder's lines of "KIND INODE NAME", as of its last fsync
//   links/INODE    a hard link to each file that such a line names, so that it can be brought back
//   full, failing, slow, forgetful    while one exists, the disk is like that
//   trap           a text: a write that holds it, or an fsync of a path that does, waits while this exists.
//                  So does a long read of a path that starts as the text does after "read "
//   sprung         made when the trap catches something
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <set>
#include <sstream>
#include <string>

namespace {

std::string setting(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any
  return std::string(value != nullptr ? value : "/nonexistent") + "/";
}

std::string state(const std::string& name) { return setting("DISK_SHIM_STATE") + name; }
bool ordered(const char* name) { return ::access(state(name).c_str(), F_OK) == 0; }
std::string handle_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

std::string read_all(const std::string& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  return bytes.str();
}

// Empty if the descriptor is not under the watched folder.
std::string watched_path(int descriptor) {
  std::string path(4096, '\0');
  const ssize_t size = ::readlink(handle_of(descriptor).c_str(), path.data(), path.size());
  path.resize(size < 0 ? 0 : size);
  return (path + "/").starts_with(setting("DISK_SHIM_DATA")) ? path : "";
}

void pass_trap(std::string_view text) {
  if (!ordered("trap")) return;
  const std::string bait = read_all(state("trap"));
  if (bait.empty() || text.find(bait) == std::string_view::npos) return;
  std::ofstream(state("sprung")).put('\n');
  while (ordered("trap")) ::usleep(2000);
}

std::string list_folder(int folder) {
  std::string lines;
  DIR* entries = ::opendir(handle_of(folder).c_str());
  if (entries == nullptr) return lines;
  while (const dirent* entry = ::readdir(entries)) {  // NOLINT(concurrency-mt-unsafe): a stream of our own
    const std::string name = entry->d_name;
    const int file = name == "." || name == ".." ? -1 : ::openat(folder, name.c_str(), O_RDONLY | O_CLOEXEC);
    struct stat status{};
    if (file < 0 || ::fstat(file, &status) != 0) continue;
    const std::string inode = std::to_string(status.st_ino);
    const std::string link = state("links/" + inode);
    const bool is_folder = S_ISDIR(status.st_mode);
    if (is_folder ||
        ::linkat(AT_FDCWD, handle_of(file).c_str(), AT_FDCWD, link.c_str(), AT_SYMLINK_FOLLOW) == 0 ||
        errno == EEXIST) {
      lines.append(is_folder ? "folder " : "file ").append(inode).append(" ").append(name).append("\n");
    }
    ::close(file);
  }
  ::closedir(entries);
  return lines;
}

int sync_watched(int descriptor, const std::string& path) {
  static std::mutex mutex;
  // As in Linux, a failed fsync drops the dirty pages, and the next one succeeds without writing them.
  static std::set<ino_t> dropped;
  pass_trap(path);
  if (ordered("slow")) ::usleep(300'000);
  struct stat status{};
  ::fstat(descriptor, &status);
  const bool is_folder = S_ISDIR(status.st_mode);
  const std::lock_guard lock(mutex);
  if (ordered("failing")) {
    if (!is_folder) dropped.insert(status.st_ino);
    errno = EIO;
    return -1;
  }
  if (dropped.contains(status.st_ino) || (ordered("forgetful") && path.find("/data") != std::string::npos))
    return 0;
  const std::string draft = state("synced/draft");
  if (is_folder) {
    std::ofstream(draft, std::ios::binary) << list_folder(descriptor);
  } else {
    // Piece by piece, since this memory counts as the node's.
    std::ofstream(draft, std::ios::binary) << std::ifstream(handle_of(descriptor), std::ios::binary).rdbuf();
  }
  return ::rename(draft.c_str(), state("synced/" + std::to_string(status.st_ino)).c_str());
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  const std::string path = watched_path(descriptor);
  return path.empty() ? static_cast<int>(::syscall(SYS_fsync, descriptor)) : sync_watched(descriptor, path);
}

extern "C" int fdatasync(int descriptor) { return fsync(descriptor); }

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if ((ordered("full") || ordered("trap")) && !watched_path(descriptor).empty()) {
    pass_trap({static_cast<const char*>(bytes), size});
    if (ordered("full")) {
      errno = ENOSPC;
      return -1;
    }
  }
  return ::syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  if (size >= 256 << 10 && ordered("trap") && read_all(state("trap")).starts_with("read "))
    pass_trap("read " + std::filesystem::read_symlink(handle_of(descriptor)).string());
  return ::syscall(SYS_pread64, descriptor, bytes, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
