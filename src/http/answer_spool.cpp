#include "http/answer_spool.h"

#include <future>

#include "base/disk_call.h"
#include "base/error.h"
#include "base/workers.h"

namespace prefixsort {
namespace {

constexpr std::chrono::seconds kLateAfter{2};
// Enough for the stuck writes of all turns, and for reads beside them.
constexpr unsigned kMostThreads = 128;

// Never destroyed, since its threads may never return.
Workers& disk_threads() {
  static auto* const one = new Workers(kMostThreads);
  return *one;
}

// Writes that were given up and have yet to end. No more are begun meanwhile.
std::atomic<int> late_writes = 0;

struct Write {
  ~Write() { late_writes -= is_late ? 1 : 0; }

  std::promise<bool> succeeded;
  std::atomic<bool> is_late = false;
};

}  // namespace

// Any other reference is a worker's, so the last one is dropped on such a thread.
AnswerSpool::~AnswerSpool() {
  if (is_used_) disk_threads().post([spool = std::move(spool_)] {});
}

bool AnswerSpool::append(std::shared_ptr<const std::string> text) {
  if (late_writes > 0 || hang_watch().hangs(Storage::kOwn)) return false;
  is_used_ = true;
  const auto write = std::make_shared<Write>();
  std::future<bool> succeeded = write->succeeded.get_future();
  disk_threads().post([write, spool = spool_, text = std::move(text)] {
    try {
      spool->append(*text);
      write->succeeded.set_value(true);
    } catch (const std::exception&) {
      write->succeeded.set_value(false);
    }
  });
  if (succeeded.wait_for(kLateAfter) == std::future_status::ready) return succeeded.get();
  write->is_late = true;
  ++late_writes;
  return false;
}

void AnswerSpool::read(const std::function<void(std::string_view)>& take) const {
  for (size_t number = 0; number < spool_->pieces(); ++number) {
    const auto promise = std::make_shared<std::promise<std::string>>();
    std::future<std::string> piece = promise->get_future();
    disk_threads().post([promise, number, spool = spool_] {
      try {
        promise->set_value(spool->read_piece(number));
      } catch (const std::exception&) {
        promise->set_exception(std::current_exception());
      }
    });
    while (piece.wait_for(kLateAfter) != std::future_status::ready) {
      if (hang_watch().hangs(Storage::kOwn))
        fail(Fault::kUnreachable, "this node's disk hangs; ask another node");
    }
    take(piece.get());
  }
}

}  // namespace prefixsort
