#include <zlib.h>

#include <algorithm>

#include "base/error.h"
#include "input/decoder.h"

namespace prefixsort {
namespace {

// A member of BGZF, which bgzip writes, has one extra field, named "BC".
constexpr size_t kBgzfHeaderBytes = 18;
bool is_bgzf(std::string_view header) {
  return header.size() >= kBgzfHeaderBytes && (header[3] & 4) != 0 &&
         header.substr(12, 4) == std::string_view("BC\2\0", 4);
}

class GzipDecoder final : public Decoder {
 public:
  explicit GzipDecoder(FileSource& file) : input_(file) {
    constexpr int kGzipWrapper = 16;
    if (inflateInit2(&stream_, MAX_WBITS + kGzipWrapper) != Z_OK) throw std::bad_alloc();
  }
  GzipDecoder(const GzipDecoder&) = delete;
  GzipDecoder& operator=(const GzipDecoder&) = delete;
  ~GzipDecoder() override { inflateEnd(&stream_); }

  bool next_member() override {
    // Tapes and some archivers pad the last member with zeros. Zeros before more data are a hole.
    bool padded = false;
    for (; input_.peek().starts_with('\0'); input_.skip(1)) padded = true;
    const std::string_view header = input_.peek(kBgzfHeaderBytes);
    const bool needs_end_marker = in_bgzf_ && stream_.total_out > 0;
    in_bgzf_ = is_bgzf(header);
    if (needs_end_marker && !in_bgzf_) refuse("it is cut short, since BGZF's end marker does not follow");
    if (header.empty()) return false;
    ++member_;
    if (padded) refuse("zeros in place of a header");
    inflateReset(&stream_);
    in_member_ = true;
    return true;
  }

  size_t read(char* out, size_t size) override {
    const auto room = static_cast<uInt>(std::min<size_t>(size, UINT32_MAX));
    stream_.next_out = reinterpret_cast<Bytef*>(out);
    stream_.avail_out = room;
    while (stream_.avail_out > 0 && in_member_) inflate_some();
    return room - stream_.avail_out;
  }

 private:
  void inflate_some() {
    const std::string_view packed = input_.peek();
    if (packed.empty()) refuse("it is cut short");
    stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(packed.data()));  // NOLINT: only read
    stream_.avail_in = static_cast<uInt>(packed.size());
    const int status = inflate(&stream_, Z_NO_FLUSH);
    input_.skip(packed.size() - stream_.avail_in);
    in_member_ = status == Z_OK;
    if (!in_member_ && status != Z_STREAM_END) refuse(stream_.msg != nullptr ? stream_.msg : zError(status));
  }

  [[noreturn]] void refuse(const char* reason) const {
    fail(Fault::kBadInput, "{} is damaged in gzip member {}: {}; replace the file or leave it out",
         input_.name(), member_, reason);
  }

  PackedInput input_;
  z_stream stream_{};
  bool in_member_ = false;
  bool in_bgzf_ = false;
  uint64_t member_ = 0;
};

}  // namespace

std::unique_ptr<Decoder> gzip_decoder(FileSource& file) { return std::make_unique<GzipDecoder>(file); }

}  // namespace prefixsort
