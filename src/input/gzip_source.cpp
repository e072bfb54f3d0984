#include <zlib.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "input/file_source.h"
#include "input/source.h"

namespace prefixsort {
namespace {

class GzipSource final : public Source {
 public:
  explicit GzipSource(FileSource& file) : file_(file) {
    constexpr int kGzipWrapper = 16;
    if (inflateInit2(&stream_, MAX_WBITS + kGzipWrapper) != Z_OK) throw std::bad_alloc();
  }
  GzipSource(const GzipSource&) = delete;
  GzipSource& operator=(const GzipSource&) = delete;
  ~GzipSource() override { inflateEnd(&stream_); }

  size_t read(char* out, size_t size) override {
    const auto room = static_cast<uInt>(std::min<size_t>(size, UINT32_MAX));
    stream_.next_out = reinterpret_cast<Bytef*>(out);
    stream_.avail_out = room;
    while (stream_.avail_out > 0 && (in_member_ || find_member())) inflate_some();
    return room - stream_.avail_out;
  }

 private:
  bool has_input() {
    if (stream_.avail_in > 0) return true;
    stream_.next_in = reinterpret_cast<Bytef*>(packed_.data());
    stream_.avail_in = static_cast<uInt>(file_.read(packed_.data(), packed_.size()));
    return stream_.avail_in > 0;
  }

  // Spill buffers and some archivers pad the last member with zeros. Zeros before more data are a hole.
  bool find_member() {
    bool padded = false;
    for (; has_input() && *stream_.next_in == 0; ++stream_.next_in, --stream_.avail_in) padded = true;
    in_member_ = stream_.avail_in > 0;
    if (in_member_ && padded) refuse("zeros in place of a header");
    return in_member_;
  }

  void inflate_some() {
    if (!has_input()) refuse("it is cut short");
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status == Z_STREAM_END) {
      inflateReset(&stream_);
      in_member_ = false;
      ++member_;
    } else if (status != Z_OK) {
      refuse(stream_.msg != nullptr ? stream_.msg : zError(status));
    }
  }

  [[noreturn]] void refuse(const char* reason) const {
    fail(Fault::kBadInput, "{} is damaged in gzip member {}: {}; replace the file or leave it out",
         file_.name(), member_, reason);
  }

  FileSource& file_;
  z_stream stream_{};
  bool in_member_ = false;
  uint64_t member_ = 1;
  std::array<char, kPackedBufferBytes> packed_;
};

}  // namespace

std::unique_ptr<Source> decode_gzip(FileSource& file) { return std::make_unique<GzipSource>(file); }

}  // namespace prefixsort
