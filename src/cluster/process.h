#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace prefixsort {

// One process, told apart from any later one that gets its pid.
class Process {
 public:
  // Starts a program that outlives this one, with its output appended to `log`.
  static Process start_detached(const std::vector<std::string>& command, const Path& log);
  // Starts a program from PATH that is killed when the calling thread ends. It writes to `output`,
  // and gets no other file and only the given environment.
  static Process start_child(const std::vector<std::string>& command,
                             const std::vector<std::string>& environment, const File& output);
  // The process that the pid file names, running or not. Nothing if there is no such file.
  static std::optional<Process> load(const Path& pid_file);
  void save(const Path& pid_file) const;
  // If the pid file is a copy, and names a process that runs, the file that it was copied from.
  static std::optional<Path> find_original(const Path& pid_file);
  // Removes the pid file, but keeps its block for the next `save`, which may find the disk full.
  static void forget(const Path& pid_file);

  bool operator==(const Process&) const = default;
  pid_t pid() const { return pid_; }
  // False from the moment that it is killed. A paused process still runs.
  bool is_running() const;
  // True once it has let go of its ports and files.
  bool is_gone() const;
  void send(int signal) const;

 private:
  Process(pid_t pid, std::string birth) : pid_(pid), birth_(std::move(birth)) {}

  pid_t pid_;
  std::string birth_;
};

// Asks the processes to end, paused ones too, kills those that don't, and waits until all are gone.
void end_processes(const std::vector<Process>& processes);

}  // namespace prefixsort
