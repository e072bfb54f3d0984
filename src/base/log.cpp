#include "base/log.h"

#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock.h"
#include "base/log_text.h"

namespace prefixsort {
namespace {

// The log's disk or pipe may hang, and must not stop a leader. So a thread of its own writes the lines.
class LogWriter {
 public:
  LogWriter() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      std::thread([this] { run(); }).detach();
    } catch (const std::system_error&) {
      has_thread_ = false;
    }
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  // It waits for the line, since the process may be about to end, unless the log has fallen behind.
  void add(std::string_view line) {
    constexpr std::chrono::milliseconds kPatience{500};
    constexpr size_t kMostWaitingBytes = 256 << 10;
    if (!has_thread_ || ::getpid() != pid_) return write(line);
    std::unique_lock lock(mutex_);
    if (is_behind_ && waiting_.size() > kMostWaitingBytes) return;
    waiting_ += line;
    const uint64_t number = ++added_;
    has_lines_.notify_one();
    if (!is_behind_ && !has_written_.wait_for(lock, kPatience, [&] { return written_ >= number; }))
      is_behind_ = true;
  }

 private:
  // A full disk must not turn a log line into a failure.
  static void write(std::string_view lines) {
    for (ssize_t bytes = 0;
         !lines.empty() && (bytes = ::write(STDERR_FILENO, lines.data(), lines.size())) > 0;)
      lines.remove_prefix(bytes);
  }

  [[noreturn]] void run() {
    for (std::unique_lock lock(mutex_);; has_written_.notify_all()) {
      has_lines_.wait(lock, [&] { return !waiting_.empty(); });
      const std::string lines = std::exchange(waiting_, {});
      const uint64_t last = added_;
      lock.unlock();
      write(lines);
      lock.lock();
      written_ = last;
      if (waiting_.empty()) is_behind_ = false;
    }
  }

  bool has_thread_ = true;
  const pid_t pid_ = ::getpid();  // a forked child lacks the thread
  std::mutex mutex_;
  std::condition_variable has_lines_;
  std::condition_variable has_written_;
  std::string waiting_;
  uint64_t added_ = 0;
  uint64_t written_ = 0;
  bool is_behind_ = false;
};

}  // namespace

void write_log_text(std::string_view text) {
  if (text.empty()) return;
  static LogWriter& writer = *new LogWriter;  // other threads log while the process ends
  writer.add(text);
}

void write_log(std::string_view event, std::string_view message) {
  const nlohmann::ordered_json record = {{"unix_ms", unix_ms()}, {"event", event}, {"message", message}};
  write_log_text(record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

}  // namespace prefixsort
