// A pid file has the pid, the process's birth (the boot's id and its start in clock ticks) and, since 0.7.0,
// its own path, on a line each.
#include "cluster/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "input/file_status.h"

namespace prefixsort {
namespace {

constexpr int64_t kPoliteMs = 3000;
constexpr int64_t kKilledMs = 60000;
constexpr int kFirstPrivateDescriptor = 3;
constexpr int kCannotRun = 127;

struct Vitals {
  std::string birth;
  bool dying = true;
  bool gone = true;
};

// The fields are those of proc(5), which counts from 1.
Vitals read_vitals(pid_t pid) {
  constexpr size_t kState = 3, kFlags = 9, kThreads = 20, kStartTime = 22, kPendingSignals = 31;
  constexpr uint64_t kExitingFlag = 4;
  static const std::string boot = boot_id();
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::istringstream after_name(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(after_name), {});
  if (fields.size() + kState <= kPendingSignals) return {};
  const auto field = [&](size_t number) { return fields[number - kState]; };
  const bool ended = field(kState) == "Z" || field(kState) == "X";
  const bool killed = (std::stoull(field(kPendingSignals)) >> (SIGKILL - 1) & 1) != 0;
  const bool exiting = (std::stoull(field(kFlags)) & kExitingFlag) != 0;
  return {boot + "/" + field(kStartTime), ended || killed || exiting,
          ended && std::stoull(field(kThreads)) <= 1};
}

std::vector<char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

Path spare_of(const Path& pid_file) { return Path(pid_file).replace_extension(".old"); }

bool await_gone(const std::vector<Process>& processes, int64_t timeout_ms) {
  const int64_t deadline_ms = steady_ms() + timeout_ms;
  for (const Process& process : processes) {
    while (!process.is_gone()) {
      if (steady_ms() > deadline_ms) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
  return true;
}

}  // namespace

Process Process::start_detached(const std::vector<std::string>& command, const Path& log) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, kFirstPrivateDescriptor);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int problem =
      posix_spawn(&pid, command[0].c_str(), &files, &attributes, pointers_to(command).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (problem != 0)
    fail(Fault::kFailed, "cannot start {} with its log in {}: {}", command[0], log.string(),
         describe_errno(problem));
  return {pid, read_vitals(pid).birth};
}

Process Process::start_child(const std::vector<std::string>& command,
                             const std::vector<std::string>& environment, const File& output) {
  const std::vector<char*> words = pointers_to(command);
  const std::vector<char*> variables = pointers_to(environment);
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) fail(Fault::kFailed, "cannot start {}: {}", command[0], describe_errno(errno));
  if (pid > 0) return {pid, read_vitals(pid).birth};
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  ::dup2(output.descriptor(), STDOUT_FILENO);
  ::dup2(output.descriptor(), STDERR_FILENO);
  ::closefrom(kFirstPrivateDescriptor);
  if (::getppid() == parent) ::execvpe(words[0], words.data(), variables.data());
  ::_exit(kCannotRun);
}

std::optional<Process> Process::load(const Path& pid_file) {
  std::ifstream in(pid_file);
  pid_t pid = 0;
  std::string birth;
  if (!(in >> pid >> birth) || pid <= 0) return std::nullopt;
  return Process(pid, birth);
}

void Process::save(const Path& pid_file) const {
  forget(pid_file);
  const Path spare = spare_of(pid_file);
  const std::string text = fmt::format("{}\n{}\n{}\n", pid_, birth_, absolute(pid_file).string());
  File::open_for_writing(spare).write_at(0, text);
  resize_file(spare, text.size());
  rename(spare, pid_file);
}

std::optional<Path> Process::find_original(const Path& pid_file) {
  std::ifstream in(pid_file);
  std::string line;
  for (int lines = 0; lines < 3; ++lines)
    if (!std::getline(in, line)) return std::nullopt;
  const Path written = line;
  const std::optional<Process> here = load(pid_file);
  std::error_code error;
  const bool is_elsewhere = !equivalent(written.parent_path(), pid_file.parent_path(), error) && !error;
  return is_elsewhere && here && here->is_running() && load(written) == here ? std::optional(written)
                                                                             : std::nullopt;
}

void Process::forget(const Path& pid_file) {
  std::error_code error;
  rename(pid_file, spare_of(pid_file), error);
  if (error) remove(pid_file);
}

bool Process::is_running() const {
  const Vitals vitals = read_vitals(pid_);
  return vitals.birth == birth_ && !vitals.dying;
}

bool Process::is_gone() const {
  const Vitals vitals = read_vitals(pid_);
  return vitals.birth != birth_ || vitals.gone;
}

void Process::send(int signal) const {
  if (!is_gone()) ::kill(pid_, signal);
}

void end_processes(const std::vector<Process>& processes) {
  for (const Process& process : processes) {
    process.send(SIGTERM);
    process.send(SIGCONT);
  }
  if (await_gone(processes, kPoliteMs)) return;
  for (const Process& process : processes) process.send(SIGKILL);
  if (await_gone(processes, kKilledMs)) return;
  for (const Process& process : processes)
    if (!process.is_gone())
      fail(Fault::kFailed, "process {} does not end: see whether its disk is stuck", process.pid());
}

}  // namespace prefixsort
