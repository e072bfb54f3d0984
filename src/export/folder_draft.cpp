// .TARGET.prefixsort-drafts/ID/
//   files/     becomes the target in one rename
//   notes/
//   partial/   what is being written
//   gates/     an empty folder for each try to publish
#include <random>

#include "base/disk_call.h"
#include "base/error.h"
#include "export/draft_folder.h"
#include "export/file_output.h"
#include "export/shared_draft.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

class FolderDraft final : public SharedDraft {
 public:
  FolderDraft(const Path& target, std::string id, const Roots& roots)
      : target_(resolve_target(target)), id_(std::move(id)), folder_(drafts_of(target_) + id_) {
    for (const Path& path : {target_, files(), notes(), partial(), gates()}) {
      if (!roots.contains(path)) roots.refuse(target);
    }
  }

  std::unique_ptr<Output> create(const std::string& name) const override { return create_at(files() / name); }
  std::unique_ptr<Output> create_note(const std::string& name) const override {
    return create_at(notes() / name);
  }
  InputFile open_note(const std::string& name) const override {
    const DiskCall call(Storage::kOutput);
    return File::open(notes() / name);
  }

  std::set<std::string> begin() const override {
    const DiskCall call(Storage::kOutput);
    if (fs::exists(notes()) && is_published()) return list_with_notes(target_);
    check_replaceable(target_);
    if (!fs::exists(files())) fs::remove_all(gates());
    for (const Path& folder : {partial(), files(), notes()}) {
      make_folder(folder);
      take_access_of(target_, folder);
    }
    return list_with_notes(files());
  }

  void publish(const std::vector<std::string>& names, const std::function<void()>& check) const override {
    std::optional<DiskCall> call(Storage::kOutput);
    write_whole(create(kIdFile), id_);
    // A later export of the same keys has the same paths, but not this gate. So a node that is paused after
    // its check cannot rename that one's files.
    const Path gate = gates() / std::to_string(std::random_device()());
    make_folder(gate);
    for (const std::string& name : names) {
      if (!fs::exists(files() / name)) fail(Fault::kFailed, "{} has disappeared", (files() / name).string());
    }
    take_access_of(target_, files());
    call.reset();  // a wait for the leader is no hang of this storage
    check();
    call.emplace(Storage::kOutput);
    rename_into_place(gate / "../../files", target_);
  }

  bool is_published() const override {
    const DiskCall call(Storage::kOutput);
    if (fs::exists(files()) || !fs::exists(target_ / kIdFile) || read_file(target_ / kIdFile) != id_)
      return false;
    sync_folder(target_.parent_path());  // the node that renamed it may have been killed before it could
    return true;
  }

  void clear() const override {
    const DiskCall call(Storage::kOutput);
    fs::remove_all(folder_.parent_path());
  }

 private:
  Path files() const { return folder_ / "files"; }
  Path notes() const { return folder_ / "notes"; }
  Path gates() const { return folder_ / "gates"; }
  Path partial() const { return folder_ / "partial"; }

  std::set<std::string> list_with_notes(const Path& parts) const {
    std::set<std::string> names;
    for (const Path& folder : {parts, notes()}) {
      for (const fs::directory_entry& entry : fs::directory_iterator(folder))
        names.insert(entry.path().filename());
    }
    return names;
  }

  // Only `begin` makes the folders, so a node that has other storage under this path finds none.
  std::unique_ptr<Output> create_at(const Path& path) const {
    const DiskCall call(Storage::kOutput);
    if (!fs::is_directory(partial()))
      fail(Fault::kBadInput, "cannot find the draft {}; export to a folder that all nodes share",
           folder_.string());
    return create_file_output(partial(), path);
  }

  Path target_;
  std::string id_;
  Path folder_;
};

}  // namespace

std::unique_ptr<SharedDraft> open_folder_draft(const Path& target, const std::string& id,
                                               const Roots& roots) {
  const DiskCall call(Storage::kOutput);
  return std::make_unique<FolderDraft>(target, id, roots);
}

}  // namespace prefixsort
