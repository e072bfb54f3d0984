#include "input/read_ahead.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <utility>

#include "base/workers.h"
#include "input/compression.h"

namespace prefixsort {
namespace {

constexpr uint64_t kStepBytes = 4 << 20;
constexpr uint64_t kFetchBytes = 128 << 10;
constexpr size_t kMostOpenPieces = 32;

// The bytes of one piece:  dropped <= read <= asked <= end
struct ByteSpan {
  File file;
  uint64_t dropped = 0;
  std::atomic<uint64_t> read = 0;
  uint64_t asked = 0;
  uint64_t end = 0;

  // It really reads, though without a copy: advice to fetch gets small pages and many small requests.
  // Failures are left for the reader to find.
  void fetch(uint64_t from, uint64_t to) const {
    static const int nowhere = ::open("/dev/null", O_WRONLY | O_CLOEXEC);
    for (uint64_t at = from; (at = std::max<uint64_t>(at, read)) < to; at += kFetchBytes) {
      auto offset = static_cast<off_t>(at);
      if (::sendfile(nowhere, file.descriptor(), &offset, std::min(kFetchBytes, to - at)) <= 0) return;
    }
  }

  void drop_up_to(uint64_t offset) {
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
  const std::string head = piece.file.read_at(0, std::min<uint64_t>(size, kHeadBytes));
  if (detect_compression(head, piece.file.path().string()) == Compression::kNone)
    return std::min(piece.end, size);
  return piece.begin == 0 && piece.end > 0 ? size : 0;
}

class ReadAhead : public std::enable_shared_from_this<ReadAhead> {
 public:
  ReadAhead(InputPieces pieces, ReadAheadOptions options) : source_(std::move(pieces)), options_(options) {}

  std::optional<InputPiece> next() {
    if (stretches_.size() > opened_.size()) {
      note_read(stretches_.front()->end);
      stretches_.pop_front();
    }
    if (opened_.empty() && !open_another()) return std::nullopt;
    InputPiece piece = std::move(opened_.front());
    opened_.pop_front();
    piece.note_read = [self = shared_from_this()](uint64_t offset) { self->note_read(offset); };
    return piece;
  }

 private:
  bool open_another() {
    std::optional<InputPiece> piece = source_ ? source_() : std::nullopt;
    if (!piece) {
      source_ = nullptr;
      return false;
    }
    ByteSpan& stretch = *stretches_.emplace_back(std::make_shared<ByteSpan>());
    stretch.file = File(::fcntl(piece->file.descriptor(), F_DUPFD_CLOEXEC, 0), piece->file.path());
    stretch.end = end_of(*piece);
    stretch.dropped = stretch.read = stretch.asked = std::min(piece->begin, stretch.end);
    opened_.push_back(std::move(*piece));
    return true;
  }

  void note_read(uint64_t offset) {
    ByteSpan& current = *stretches_.front();
    current.read = std::clamp<uint64_t>(offset, current.read, current.end);
    current.asked = std::max<uint64_t>(current.asked, current.read);
    // The cache may hold pages of up to 2 MiB, and drops only whole ones.
    const uint64_t droppable =
        current.read == current.end ? current.end : current.read / kStepBytes * kStepBytes;
    if (options_.drop_behind && droppable > current.dropped) current.drop_up_to(droppable);
    options_.even_if_cached = options_.even_if_cached || blocks_read_from_disks() > first_blocks_;
    if (options_.even_if_cached) ask_for_more();
  }

  void ask_for_more() {
    uint64_t ahead_bytes = 0;
    for (size_t at = 0; ahead_bytes < options_.distance_bytes && at < kMostOpenPieces; ++at) {
      if (at == stretches_.size() && !open_another()) return;
      const std::shared_ptr<ByteSpan> stretch = stretches_[at];
      const uint64_t goal = std::min(stretch->end, stretch->read + (options_.distance_bytes - ahead_bytes));
      while (stretch->asked < goal) {
        const uint64_t to = std::min(stretch->end, stretch->asked + kStepBytes);
        fetcher_.post([wanted = std::weak_ptr(stretch), from = std::exchange(stretch->asked, to), to] {
          if (const auto still_wanted = wanted.lock()) still_wanted->fetch(from, to);
        });
      }
      ahead_bytes += stretch->asked - stretch->read;
    }
  }

  InputPieces source_;  // null after the last
  ReadAheadOptions options_;
  const int64_t first_blocks_ = blocks_read_from_disks();
  std::deque<InputPiece> opened_;                    // not yet given out
  std::deque<std::shared_ptr<ByteSpan>> stretches_;  // of the piece that is being read, and then of those
  Workers fetcher_{1};
};

}  // namespace

InputPieces read_ahead(InputPieces pieces, ReadAheadOptions options) {
  return [ahead = std::make_shared<ReadAhead>(std::move(pieces), options)] { return ahead->next(); };
}

}  // namespace prefixsort
