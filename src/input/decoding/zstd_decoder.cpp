#define ZSTD_STATIC_LINKING_ONLY  // for the frame header
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>

#include "base/error.h"
#include "base/size.h"
#include "input/decoding/decoder.h"

namespace prefixsort {
namespace {

// A frame's window takes memory only as it fills. So a short frame is read whatever window it states, as
// `zstd --long` states 128 MiB for any pipe.
class ZstdDecoder final : public Decoder {
 public:
  ZstdDecoder(FileSource& file, uint64_t max_window_bytes, std::function<void(uint64_t)> note_window)
      : input_(file), max_window_bytes_(max_window_bytes), note_window_(std::move(note_window)) {}

  bool next_member() override {
    const std::string_view start = input_.peek(ZSTD_FRAMEHEADERSIZE_MAX);
    if (start.empty()) return false;
    // The next frame would cycle through all of an oversized buffer.
    if (!context_ || window_bytes_ > max_window_bytes_) {
      context_.reset(ZSTD_createDCtx());
      if (!context_) throw std::bad_alloc();
      ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, ZSTD_WINDOWLOG_MAX);
    }
    ++frame_;
    ZSTD_frameHeader header{};
    check(ZSTD_getFrameHeader(&header, start.data(), start.size()));
    window_bytes_ = header.windowSize;
    if (header.frameType == ZSTD_frame && header.frameContentSize != ZSTD_CONTENTSIZE_UNKNOWN)
      check_memory(header.frameContentSize);
    if (note_window_) note_window_(std::min<uint64_t>(window_bytes_, header.frameContentSize));
    unpacked_bytes_ = 0;
    in_frame_ = true;
    return true;
  }

  size_t read(char* out, size_t size) override {
    ZSTD_outBuffer output{out, size, 0};
    while (output.pos == 0 && in_frame_) {
      const std::string_view packed = input_.peek();
      ZSTD_inBuffer input{packed.data(), packed.size(), 0};
      const size_t status = ZSTD_decompressStream(context_.get(), &output, &input);
      check(status);
      input_.skip(input.pos);
      in_frame_ = status != 0;
      if (packed.empty() && in_frame_ && output.pos == 0) refuse("it is cut short");
    }
    check_memory(unpacked_bytes_ += output.pos);
    return output.pos;
  }

 private:
  void check_memory(uint64_t content_bytes) const {
    if (std::min(window_bytes_, content_bytes) <= max_window_bytes_) return;
    fail(Fault::kBadInput,
         "{} needs a zstd window of {}, and the limit here is {}; pack it again without --long or --ultra{}",
         input_.name(), format_size(window_bytes_), format_size(max_window_bytes_),
         window_bytes_ <= kMostWindowBytes ? ", or start the nodes with --memory 1G or more" : "");
  }

  void check(size_t status) const {
    if (ZSTD_getErrorCode(status) == ZSTD_error_memory_allocation)
      fail(Fault::kFailed,
           "{} needs a zstd window of {}, and there is no memory for it; pack it again without "
           "--long or --ultra",
           input_.name(), format_size(window_bytes_));
    if (ZSTD_isError(status) != 0) refuse(ZSTD_getErrorName(status));
  }

  [[noreturn]] void refuse(const char* reason) const {
    fail(Fault::kBadInput, "{} is damaged in zstd frame {}: {}; replace the file or leave it out",
         input_.name(), frame_, reason);
  }

  PackedInput input_;
  uint64_t max_window_bytes_;
  std::function<void(uint64_t)> note_window_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{nullptr, ZSTD_freeDCtx};
  bool in_frame_ = false;
  uint64_t frame_ = 0;
  uint64_t window_bytes_ = 0;
  uint64_t unpacked_bytes_ = 0;  // of this frame
};

}  // namespace

std::unique_ptr<Decoder> zstd_decoder(FileSource& file, uint64_t max_window_bytes,
                                      std::function<void(uint64_t)> note_window) {
  return std::make_unique<ZstdDecoder>(file, max_window_bytes, std::move(note_window));
}

}  // namespace prefixsort
