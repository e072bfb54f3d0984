#include "input/read_ahead.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/disk_call.h"
#include "base/usage.h"
#include "base/workers.h"

namespace prefixsort {
namespace {

constexpr uint64_t kStepBytes = 4 << 20;
constexpr uint64_t kFetchBytes = 128 << 10;
constexpr size_t kMostOpenPieces = 32;

// The bytes of one piece:  dropped <= read <= asked <= end
struct ByteSpan {
  InputFile file;
  uint64_t dropped = 0;
  std::atomic<uint64_t> read = 0;
  uint64_t asked = 0;
  uint64_t end = 0;

  // It really reads, though without a copy: advice to fetch gets small pages and many small requests.
  // Failures are left for the reader to find.
  void fetch(uint64_t from, uint64_t to) const {
    static const int nowhere = ::open("/dev/null", O_WRONLY | O_CLOEXEC);
    for (uint64_t at = from; (at = std::max<uint64_t>(at, read)) < to; at += kFetchBytes) {
      const DiskCall call(Storage::kInput);
      auto offset = static_cast<off_t>(at);
      if (::sendfile(nowhere, file.descriptor(), &offset, std::min(kFetchBytes, to - at)) <= 0) return;
    }
  }

  void drop_up_to(uint64_t offset) {
    if (offset <= dropped) return;
    const DiskCall call(Storage::kInput);
    ::posix_fadvise(file.descriptor(), static_cast<off_t>(dropped), static_cast<off_t>(offset - dropped),
                    POSIX_FADV_DONTNEED);
    dropped = offset;
  }
};

int64_t blocks_read_from_disks() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_inblock;
}

// A compressed file is read whole with its first piece, and not at all with the others.
uint64_t end_of(const InputPiece& piece) {
  const uint64_t size = piece.file.size();
  if (piece.begin == 0 && piece.end >= size) return size;
  if (piece.file.compression() == Compression::kNone) return std::min(piece.end, size);
  return piece.begin == 0 && piece.end > 0 ? size : 0;
}

class ReadAhead : public std::enable_shared_from_this<ReadAhead> {
 public:
  ReadAhead(InputPieces pieces, ReadAheadOptions options) : source_(std::move(pieces)), options_(options) {}

  std::optional<InputPiece> next() {
    const std::lock_guard lock(mutex_);
    if (opened_.empty() && !open_another()) return std::nullopt;
    Opened first = std::move(opened_.front());
    opened_.pop_front();
    const auto reading = std::make_shared<Reading>(shared_from_this(), std::move(first.span));
    first.piece.note_read = [reading](uint64_t offset) { reading->ahead->note_read(reading->span, offset); };
    return std::move(first.piece);
  }

 private:
  using SpanPointer = std::shared_ptr<ByteSpan>;

  struct Opened {
    InputPiece piece;
    SpanPointer span;
  };

  // Lives as long as a piece that has been given out.
  struct Reading {
    Reading(std::shared_ptr<ReadAhead> owner, SpanPointer bytes)
        : ahead(std::move(owner)), span(std::move(bytes)) {
      ++ahead->readings_;
    }
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() {
      --ahead->readings_;
      if (ahead->options_.drop_behind) span->drop_up_to(span->end);
    }

    std::shared_ptr<ReadAhead> ahead;
    SpanPointer span;
  };

  bool open_another() {
    std::optional<InputPiece> piece = source_ ? source_() : std::nullopt;
    if (!piece) {
      source_ = nullptr;
      return false;
    }
    const auto span = std::make_shared<ByteSpan>();
    if (!piece->file.is_object()) {  // which its connection reads ahead
      span->file = piece->file.duplicate();
      span->end = end_of(*piece);
    }
    span->dropped = span->read = span->asked = std::min(piece->begin, span->end);
    opened_.push_back({std::move(*piece), span});
    return true;
  }

  void note_read(const SpanPointer& span, uint64_t offset) {
    span->read = std::clamp<uint64_t>(offset, span->read, span->end);
    span->asked = std::max<uint64_t>(span->asked, span->read);
    // The cache may hold pages of up to 2 MiB, and drops only whole ones.
    if (options_.drop_behind) span->drop_up_to(span->read / kStepBytes * kStepBytes);
    const std::lock_guard lock(mutex_);
    // Each reader has its share of the distance. What its own piece leaves of that goes to the next ones.
    uint64_t left_bytes = ask(span, distance_bytes() / readings_);
    for (size_t at = 0; left_bytes > 0 && at < kMostOpenPieces && (at < opened_.size() || open_another());
         ++at)
      left_bytes = ask(opened_[at].span, left_bytes);
  }

  // What is fetched ahead lies in fresh pages, which may cost 4 ms a MiB. So it takes only as many as would
  // have cost the time that has been lost. On a fast disk the kernel's own read-ahead is enough.
  uint64_t distance_bytes() {
    constexpr int64_t kPeriodMs = 100;
    constexpr uint64_t kBytesPerTick = 5 << 19;
    if (options_.at_once) return options_.distance_bytes;
    if (blocks_read_from_disks() == first_blocks_) return 0;  // then any waiting is for other programs
    if (const int64_t now_ms = steady_ms(); now_ms - looked_ms_ >= kPeriodMs) {
      looked_ms_ = now_ms;
      // The kernel's count can step back.
      const uint64_t ticks = core_ticks().on_disk;
      first_ticks_ = std::min(first_ticks_, ticks);
      waited_ticks_ = std::max(waited_ticks_, ticks - first_ticks_);
    }
    return std::min(options_.distance_bytes, waited_ticks_ * kBytesPerTick);
  }

  // Has this many bytes fetched beyond what has been read, and returns how many of them are past the end.
  uint64_t ask(const SpanPointer& span, uint64_t bytes) {
    const uint64_t within_bytes = std::min(bytes, span->end - span->read);
    while (span->asked < span->read + within_bytes) {
      const uint64_t to = std::min(span->end, span->asked + kStepBytes);
      fetcher_.post([wanted = std::weak_ptr(span), from = std::exchange(span->asked, to), to] {
        if (const auto still_wanted = wanted.lock()) still_wanted->fetch(from, to);
      });
    }
    return bytes - within_bytes;
  }

  std::mutex mutex_;
  InputPieces source_;  // null after the last
  ReadAheadOptions options_;
  const int64_t first_blocks_ = blocks_read_from_disks();
  int64_t looked_ms_ = steady_ms();
  uint64_t first_ticks_ = UINT64_MAX;
  uint64_t waited_ticks_ = 0;
  std::deque<Opened> opened_;  // not yet given out
  std::atomic<size_t> readings_ = 0;
  Workers fetcher_{1};
};

}  // namespace

InputPieces read_ahead(InputPieces pieces, ReadAheadOptions options) {
  return [ahead = std::make_shared<ReadAhead>(std::move(pieces), options)] { return ahead->next(); };
}

}  // namespace prefixsort
