#pragma once

#include "job/copies/reconciler.h"

namespace prefixsort {

// The reconcilers of all tables, datasets and uploads. It tells each of the files and nodes that concern it.
class Reconcilers {
 public:
  // `loosened` is told of each file that may have become garbage: it has come, its node has changed, or its
  // last version has gone.
  Reconcilers(const World& world, FileIndex& index, size_t copies,
              std::function<void(const FileKey&)> loosened);
  Reconcilers(const Reconcilers&) = delete;
  Reconcilers& operator=(const Reconcilers&) = delete;
  ~Reconcilers() { index_.listen({}); }

  KeptVersion& add(StoredVersion subject);
  void remove(const KeptVersion& version);
  // An order's `settled` does nothing once its table is gone.
  std::vector<Reconciler::Order> advance();

  std::vector<std::shared_ptr<Reconciler>> all() const;
  Reconciler* of_table(const std::string& name) const;  // null if it has no version
  // The one that a segment or chunk would be live in, or null.
  std::shared_ptr<Reconciler> of(const FileKey& file) const;
  // Whether a version has this job's files in its list, so that the index must not forget the job.
  bool names(uint64_t job) const;
  void forget(uint64_t job) { by_maker_.erase(job); }

 private:
  void follow_nodes();
  void pass_on(const FileKey& file, bool is_gone);

  const World& world_;
  FileIndex& index_;
  const size_t copies_;
  const std::function<void(const FileKey&)> loosened_;
  Reconciler::Commons commons_{world_, index_, [this] { follow_nodes(); }};
  std::map<std::string, std::shared_ptr<Reconciler>> tables_;
  std::map<uint64_t, std::shared_ptr<Reconciler>> loads_;             // by job, with the uploads
  std::unordered_map<uint64_t, std::weak_ptr<Reconciler>> by_maker_;  // of segments
  // What the reconcilers have been told.
  uint64_t world_version_ = 0;
  std::vector<std::pair<bool, bool>> standings_;  // whether each node is up, and keeps files
  CopySets copy_sets_;
};

}  // namespace prefixsort
