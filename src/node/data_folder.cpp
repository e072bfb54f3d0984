#include "node/data_folder.h"

#include <sys/file.h>

#include "base/error.h"

namespace prefixsort {

File claim_folder(const Path& folder, const std::string& node_name) {
  make_folder(folder);
  File lock = File::open_for_writing(folder / "lock");
  if (::flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    fail(Fault::kFailed, "another node is running in {}; stop it first", folder.string());
  }
  const Path path = folder / "identity";
  const std::string identity = fmt::format("prefixsort data folder, version 1, of node {}\n", node_name);
  if (!exists(path)) write_file(path, identity);
  if (read_file(path) != identity) {
    fail(Fault::kFailed, "{} belongs to another node or a later version; give {} a folder of its own",
         path.string(), node_name);
  }
  return lock;
}

}  // namespace prefixsort
