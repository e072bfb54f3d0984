#include "node/serving/root_steps.h"

#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/disk_call.h"
#include "base/error.h"
#include "export/marks.h"
#include "export/shared_draft.h"
#include "input/file_status.h"
#include "input/listing/file_list.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

std::string root_of(const Roots& roots, const std::string& folder, const std::string& given) {
  const DiskCall call(Storage::kOutput);
  const std::optional<std::string> root = roots.root_of(folder);
  if (!root) roots.refuse(given);
  return *root;
}

// The node that made one of these folders may have died before it synced the name.
void sync_up_to_root(const std::string& folder, const std::string& root, bool is_new_root) {
  if (is_s3_url(folder)) return;
  const DiskCall call(Storage::kOutput);
  const Path top = std::filesystem::canonical(root);
  for (Path path = std::filesystem::canonical(folder); path != top && path.has_relative_path();)
    sync_folder(path = path.parent_path());
  if (is_new_root && ::access(top.parent_path().c_str(), R_OK | W_OK) == 0) sync_folder(top.parent_path());
}

bool is_on_server(const std::string& path) {
  struct statfs system{};
  return ::statfs(path.c_str(), &system) == 0 && may_be_networked(system.f_type);
}

// 0 on this machine's own disk. A new server may lack the root's folder, so the nearest one above it counts.
uint64_t server_depth(const std::string& root) {
  if (is_s3_url(root)) return 1;
  std::string folder = root;
  struct stat status{};
  {
    const DiskCall call(Storage::kOutput);
    while (::stat(folder.c_str(), &status) != 0) {
      if (errno != ENOENT || folder.size() < 2) return 0;
      folder.resize(folder.rfind('/', folder.size() - 2) + 1);
    }
    if (!is_on_server(folder)) return 0;
  }
  return mount_depth(listed_file(folder, status), Storage::kOutput);
}

}  // namespace

pb::RootView run_root_step(const Roots& roots, const pb::RootStep& step) {
  const std::string& given = step.has_target() ? step.target() : step.root();
  const std::string folder = step.has_target() ? SharedDraft::drafts_of(given) : root_of(roots, given, given);
  pb::RootView view;
  view.set_root(root_of(roots, folder, given));
  const auto recorded = std::ranges::find(step.recorded().roots(), view.root(), &pb::OutputRoot::path);
  const bool is_recorded = recorded != step.recorded().roots().end();
  view.set_has_root(is_recorded ? has_mark(view.root(), recorded->identity()) : has_folder(view.root()));
  if (is_recorded && step.action() == pb::RootStep::FIND_MARK && step.mark() != 0) {
    const auto is_there = [&](uint64_t identity) { return has_mark(view.root(), identity); };
    if (view.has_root() || std::ranges::none_of(recorded->former_identities(), is_there))
      view.set_server_depth(server_depth(view.root()));
  }
  if (is_recorded && !view.has_root()) return view;

  if (step.action() == pb::RootStep::PUT_MARK) {
    view.set_mark(random_id() | 1);
    put_mark(folder, view.mark());
    sync_up_to_root(folder, view.root(), !is_recorded);
    // A bucket's rule that expires old exports would take the identity too, if that grew old.
    if (is_recorded && is_s3_url(folder)) put_mark(view.root(), recorded->identity());
  } else if (step.action() == pb::RootStep::REMOVE_MARK) {
    remove_mark(folder, step.mark());
  } else if (step.mark() != 0 && has_mark(folder, step.mark())) {
    view.set_mark(step.mark());
  }
  return view;
}

void check_identity(const Roots& roots, const std::string& target, const pb::OutputRoot& root) {
  if (!has_mark(root_of(roots, SharedDraft::drafts_of(target), target), root.identity()))
    fail(Fault::kDisk, "{} has lost its file {}; check the mount or endpoint", root.path(),
         mark_name(root.identity()));
}

}  // namespace prefixsort
