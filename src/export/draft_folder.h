#pragma once

#include "export/export_draft.h"

namespace prefixsort {

// Without links or a final slash. Throws kUsage for a URL.
Path resolve_target(const Path& target);
// Finds out now, not after all the work, what would make the final rename fail or strand a shell.
void check_replaceable(const Path& target);
// If the target exists, a folder of its draft admits the same people, and gives new files the same rights.
void take_access_of(const Path& target, const Path& folder);
// Durably replaces an empty folder and nothing else, so files that appeared meanwhile are safe.
void rename_into_place(const Path& draft, const Path& target);
[[noreturn]] void refuse_occupied(const Path& target);

// A hidden folder beside `target` that takes its place in one rename, or else is removed. It is locked
// while in use, so the next draft for the same target can clear what a killed process left.
class DraftFolder final : public ExportDraft {
 public:
  // The target must be absent or an empty folder, both now and when the draft is published.
  explicit DraftFolder(const Path& target);
  DraftFolder(const DraftFolder&) = delete;
  DraftFolder& operator=(const DraftFolder&) = delete;
  ~DraftFolder() override;

  std::unique_ptr<Output> create(const std::string& name) const override;
  std::unique_ptr<Output> create_note(const std::string& name) const override;
  InputFile open_note(const std::string& name) const override;
  // `check` is called just before it appears, and may throw.
  void publish(const std::function<void()>& check);

 private:
  const Path& path() const { return draft_.path(); }
  Path notes() const { return path() / ".notes"; }

  Path target_;
  File draft_;
  bool published_ = false;
};

}  // namespace prefixsort
