// A reservation is a symbolic link from a block's first port to its cluster's folder.
#include "cluster/ports.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <random>

#include "cluster/local_files.h"
#include "net/socket.h"

namespace prefixsort {
namespace {

constexpr unsigned kFirstPort = 16384;
constexpr unsigned kBlockPorts = 16;
constexpr unsigned kBlocks = 1024;

// Not under TMPDIR: test runs that each have their own still share the ports.
Path open_registry() {
  Path folder = fmt::format("/tmp/prefixsort-ports-{}", ::geteuid());
  ::mkdir(folder.c_str(), 0700);
  struct stat status{};
  if (::lstat(folder.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != ::geteuid())
    fail(Fault::kFailed, "{} must be a folder of your own: remove it, or make /tmp writable",
         folder.string());
  return folder;
}

bool is_unused(unsigned first_port) {
  boost::asio::io_context io;
  try {
    for (unsigned port = first_port; port < first_port + kBlockPorts; ++port) {
      Socket probe(io);
      listen_on(probe, fmt::format("127.0.0.1:{}", port));
    }
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::vector<uint16_t> reserve_ports(size_t count, const Path& owner) {
  const Path registry = open_registry();
  const File lock = lock_folder(registry);
  const unsigned start = std::random_device()();
  std::vector<uint16_t> ports;
  // Blocks of other, stopped clusters are taken only when none is free.
  for (unsigned step = 0; step < 2 * kBlocks && ports.size() < count; ++step) {
    const unsigned first_port = kFirstPort + (start + step) % kBlocks * kBlockPorts;
    const Path link = registry / std::to_string(first_port);
    std::error_code unreadable;
    const bool reserved = exists(link, unreadable);
    if ((reserved && (step < kBlocks || read_symlink(link) == owner)) || !is_unused(first_port)) continue;
    remove(link);
    create_directory_symlink(owner, link);
    for (unsigned port = first_port; port < first_port + kBlockPorts; ++port) ports.push_back(port);
  }
  if (ports.size() < count)
    fail(Fault::kFailed,
         "only {} of the {} ports needed are free: stop another local cluster, or ask for fewer nodes",
         ports.size(), count);
  ports.resize(count);
  return ports;
}

}  // namespace prefixsort
