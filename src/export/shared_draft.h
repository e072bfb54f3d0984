#pragma once

#include <set>
#include <vector>

#include "export/export_draft.h"
#include "input/roots.h"

namespace prefixsort {

// A draft on shared storage, which many nodes write, and which outlives them so that an export can resume.
// It lies beside its target. Its id stands for the content: whoever writes a file for it writes the same
// bytes. Ids with the same upper half are tries of one command, on a view whose tables have changed between
// them.
class SharedDraft : public ExportDraft {
 public:
  // For a target in S3.
  struct Uploads {
    Path scratch;             // where bytes wait to be sent
    uint64_t text_bytes = 0;  // at least those of the keys that any one file is made from
  };

  // The target is a folder or an s3:// prefix below one of the roots.
  static std::unique_ptr<SharedDraft> open(const std::string& target, const std::string& id,
                                           const Roots& roots, const Uploads& uploads);
  // The folder or prefix that has all drafts for the target, without links and ended by a slash.
  static std::string drafts_of(const std::string& target);

  // Throws unless the target is vacant or this draft's own. Returns the names of the files and notes that are
  // finished already.
  virtual std::set<std::string> begin() const = 0;
  // Makes the files appear at the target. After a failure it may be called again. `check` is called just
  // before each try to make the first appear, and may throw.
  virtual void publish(const std::vector<std::string>& files, const std::function<void()>& check) const = 0;
  // Frees the target after `check` has thrown.
  virtual void withdraw() const {}
  virtual bool is_published() const = 0;
  // Another try of this command that has begun to publish, so that only it can be finished.
  struct EarlierTry {
    std::unique_ptr<SharedDraft> draft;
    std::vector<std::string> files;
  };
  virtual std::optional<EarlierTry> find_earlier_try() const { return std::nullopt; }
  // Whether notes are left by which another try might find this one.
  virtual bool may_be_found() const { return false; }
  // Removes all drafts for the target.
  virtual void clear() const = 0;

 protected:
  static constexpr const char* kIdFile = ".prefixsort-export";  // in the target
};

std::unique_ptr<SharedDraft> open_folder_draft(const Path& target, const std::string& id, const Roots& roots);
std::unique_ptr<SharedDraft> open_s3_draft(const std::string& target, const std::string& id,
                                           const Roots& roots, const SharedDraft::Uploads& uploads);

}  // namespace prefixsort
