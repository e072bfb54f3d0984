#include "cluster/etcd/etcd_program.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <span>
#include <sstream>

#include "base/error.h"
#include "base/log_text.h"

namespace prefixsort {
namespace {

constexpr int kOldestMinorVersion = 4;
constexpr int kPipeBytes = 1 << 20;

// From Raft, the write-ahead log, the snapshots and the database.
constexpr std::array kDamageReports = {"is out of range [",
                                       "conflict with committed entry",
                                       "crc mismatch",
                                       "wal: file not found",
                                       "wal: snapshot not found",
                                       "wal: snapshot mismatch",
                                       "wal: max entry size limit exceeded",
                                       "wal: slice bounds out of range",
                                       "snap: snapshot file doesn't exist",
                                       "invalid database",
                                       R"("error":"version mismatch")",
                                       "checksum error",
                                       "invalid freelist page",
                                       "freepages: failed to get all reachable pages"};
// Most damage is not named, but crashes etcd. The first of these heads Go's trace.
constexpr std::array kCrashReports = {"\ngoroutine ", "failed to open WAL", "failed to read WAL"};
// Causes of a crash with which new files would fare no better.
constexpr std::array kHostReports = {"no space left on device", "disk quota exceeded",
                                     "read-only file system",   "permission denied",
                                     "too many open files",     "out of memory",
                                     "cannot allocate memory",  "failed to create new OS thread",
                                     "pthread_create failed"};

// Starts the command with its output going to a new pipe, whose reading end becomes `output`.
Process start_piped(const std::vector<std::string>& command, File& output) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0)
    fail(Fault::kFailed, "cannot start etcd: {}", describe_errno(errno));
  output = File(ends[0], "etcd's output");
  const File input(ends[1], output.path());
  // So that etcd runs on while this process is paused.
  ::fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes);
  return Process::start_child(command, {"GOMAXPROCS=4"}, input);
}

std::string read_available(const File& pipe) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = ::read(pipe.descriptor(), buffer.data(), buffer.size())) > 0;)
    text.append(buffer.data(), size);
  return text;
}

bool has_any(std::string_view text, std::span<const char* const> reports) {
  return std::ranges::any_of(reports,
                             [&](const char* one) { return text.find(one) != std::string_view::npos; });
}

}  // namespace

EtcdRun::EtcdRun(const std::vector<std::string>& command) : process_(start_piped(command, output_)) {
  ::fcntl(output_.descriptor(), F_SETFL, O_NONBLOCK);
}

EtcdRun::~EtcdRun() {
  if (status_) return;
  process_.send(SIGKILL);
  ::waitpid(process_.pid(), nullptr, 0);
}

std::optional<int> EtcdRun::poll() {
  constexpr size_t kTailBytes = 64 << 10;
  if (int status = 0; !status_ && ::waitpid(process_.pid(), &status, WNOHANG) == process_.pid())
    status_ = status;
  const std::string text = read_available(output_);
  write_log_text(text);
  // Only what it says as it ends explains why.
  if (!status_ && tail_.size() > kTailBytes) tail_.clear();
  tail_ += text;
  return status_;
}

std::string EtcdRun::last_words() const {
  constexpr size_t kMostBytes = 300;
  std::string last;
  std::istringstream lines(tail_);
  for (std::string line; std::getline(lines, line);) {
    if (!line.empty()) last = line.substr(0, kMostBytes);
    if (line.starts_with("flag provided") || line.starts_with("panic:") ||
        line.starts_with(R"({"level":"fatal")"))
      break;
  }
  return last;
}

bool EtcdRun::blames_its_files() const {
  return has_any(tail_, kDamageReports) || (has_any(tail_, kCrashReports) && !has_any(tail_, kHostReports));
}

bool EtcdRun::reports_full_disk() const {
  return tail_.find("no space left on device") != std::string::npos ||
         tail_.find("disk quota exceeded") != std::string::npos;
}

bool EtcdRun::could_not_repair() const { return tail_.find("failed to repair WAL") != std::string::npos; }

int etcd_minor_version() {
  File output;
  const Process process = start_piped({"etcd", "--version"}, output);
  const std::string text = read_available(output);
  ::waitpid(process.pid(), nullptr, 0);
  if (text.empty())
    fail(Fault::kMissing,
         "the etcd program is not on the PATH: install it with `apt-get install etcd-server`");
  constexpr std::string_view kLead = "etcd Version: 3.";
  const size_t at = text.find(kLead);
  int minor = 0;
  if (at != std::string::npos) std::istringstream(text.substr(at + kLead.size())) >> minor;
  if (minor < kOldestMinorVersion)
    fail(Fault::kFailed, "`etcd --version` says '{}': install etcd 3.{} or a later 3.x",
         text.substr(0, text.find('\n')), kOldestMinorVersion);
  return minor;
}

}  // namespace prefixsort
