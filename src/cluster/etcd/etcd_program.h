#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/process.h"

namespace prefixsort {

// One run of the `etcd` on the PATH. Its output is passed on to standard error.
class EtcdRun {
 public:
  explicit EtcdRun(const std::vector<std::string>& command);
  EtcdRun(const EtcdRun&) = delete;
  EtcdRun& operator=(const EtcdRun&) = delete;
  // Asked politely, etcd takes seconds to hand over. It is built to survive being killed.
  ~EtcdRun();

  const Process& process() const { return process_; }
  // The wait status, once it has ended. Call it often, since it also takes the output.
  std::optional<int> poll();
  // The line of its output that best explains an exit.
  std::string last_words() const;
  // Whether it has said that its files are damaged, or lack entries that it once acknowledged.
  bool blames_its_files() const;
  bool reports_full_disk() const;
  // A torn write in its log. It does not say why.
  bool could_not_repair() const;

 private:
  File output_;
  Process process_;
  std::optional<int> status_;
  std::string tail_;
};

// The x of etcd 3.x. Throws if `etcd` is missing, does not run, or is too old.
int etcd_minor_version();

}  // namespace prefixsort
