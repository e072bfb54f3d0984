#include "node/store/data_folder.h"

#include <sys/file.h>

#include <charconv>

#include "base/error.h"
#include "catalog/founding.h"
#include "catalog/keepers/keeper.h"
#include "catalog/number_file.h"
#include "node/store/stored_file.h"

namespace prefixsort {
namespace {

// Raise it with every change to what a folder holds that the last release would misread or destroy.
constexpr int kFolderVersion = 4;

constexpr std::string_view kIdentityStart = "prefixsort data folder, version ";

std::string identity_text(int version, const std::string& node_name) {
  return fmt::format("{}{}, of node {}\n", kIdentityStart, version, node_name);
}

std::string read_identity(const Path& folder) {
  return exists(folder / "identity") ? read_file(folder / "identity") : "";
}

// Zero if it has none.
int version_in(std::string_view identity) {
  int version = 0;
  if (identity.starts_with(kIdentityStart))
    std::from_chars(identity.begin() + kIdentityStart.size(), identity.end(), version);
  return version;
}

bool has_served(const Path& folder) {
  return exists(folder / "catalog" / "records") || (exists(folder / "data") && !is_empty(folder / "data"));
}

// The last process may have been killed between a rename and its folder's sync. What this one finds, it
// counts as durable, and appends to.
void sync_names(const Path& folder) {
  if (is_directory(folder / "catalog")) sync_folder(folder / "catalog");
  if (is_directory(folder / "data")) {
    for (const auto& entry : std::filesystem::directory_iterator(folder / "data"))
      if (parse_job(entry.path().filename().string()) && entry.is_directory()) sync_folder(entry);
    sync_folder(folder / "data");
  }
  sync_folder(folder);
}

}  // namespace

void refuse_later_folder(const Path& folder) {
  if (version_in(read_identity(folder)) > kFolderVersion)
    fail(Fault::kFailed, "{} has been used by a later release; run that one, or restore a backup",
         folder.string());
}

File claim_folder(const Path& folder, const std::string& node_name) {
  make_folder(folder);
  File lock = File::open_for_writing(folder / "lock");
  if (::flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    fail(Fault::kFailed, "another node is running in {}; stop it first", folder.string());
  }
  sync_names(folder);
  const Path path = folder / "identity";
  const std::string found = read_identity(folder);
  if (found == identity_text(kFolderVersion, node_name)) return lock;
  const int version = version_in(found);
  if (exists(path) && (version > kFolderVersion || found != identity_text(version, node_name))) {
    fail(Fault::kFailed, "{} belongs to another node or a later version; give {} a folder of its own",
         path.string(), node_name);
  }
  Keeper::reserve_of(folder / "catalog").draw_for([&] {
    if (version == 1 && !exists(founding_file(folder)) && has_served(folder))
      write_number_file(founding_file(folder), kUnnamedFounding);
    write_file(path, identity_text(kFolderVersion, node_name));
  });
  return lock;
}

}  // namespace prefixsort
