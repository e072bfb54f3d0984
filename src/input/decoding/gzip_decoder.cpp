// A member (RFC 1952), with numbers little-endian:
//
//   1f 8b 08 | flags | time:4 | effort | system | fields that the flags name | DEFLATE stream | CRC-32:4 |
//   size:4

#include <libdeflate.h>

#include <algorithm>

#include "base/error.h"
#include "input/decoding/decoder.h"
#include "input/decoding/inflater.h"

namespace prefixsort {
namespace {

enum Flag : uint8_t { kHeaderCrc = 2, kExtra = 4, kName = 8, kComment = 16, kReservedFlags = 0xe0 };

// A member of BGZF, which bgzip writes, starts its extra field with "BC".
constexpr size_t kBgzfHeaderBytes = 16;
bool is_bgzf(std::string_view header) {
  return header.size() >= kBgzfHeaderBytes && (header[3] & kExtra) != 0 &&
         header.substr(12, 4) == std::string_view("BC\2\0", 4);
}

class GzipDecoder final : public Decoder {
 public:
  explicit GzipDecoder(FileSource& file) : input_(file), inflater_(input_) {}

  bool next_member() override {
    // Tapes and some archivers pad the last member with zeros. Zeros before more data are a hole.
    bool padded = false;
    for (; input_.peek().starts_with('\0'); input_.skip(1)) padded = true;
    const std::string_view header = input_.peek(kBgzfHeaderBytes);
    const bool needs_end_marker = in_bgzf_ && unpacked_bytes_ > 0;
    in_bgzf_ = is_bgzf(header);
    if (needs_end_marker && !in_bgzf_) refuse("it is cut short, since BGZF's end marker does not follow");
    if (header.empty()) return false;
    ++member_;
    if (padded) refuse("zeros in place of a header");
    read_header();
    inflater_.start();
    in_member_ = true;
    crc_ = 0;
    unpacked_bytes_ = 0;
    return true;
  }

  size_t read(char* out, size_t size) override {
    if (unread_.empty() && in_member_) inflate();
    const size_t got = unread_.copy(out, size);
    unread_.remove_prefix(got);
    return got;
  }

 private:
  // Takes bytes of the header or trailer, and gives the first four as a number.
  uint32_t take(size_t size) {
    const std::string_view bytes = input_.peek(size).substr(0, size);
    if (bytes.size() < size) refuse("it is cut short");
    input_.skip(size);
    crc_ = libdeflate_crc32(crc_, bytes.data(), size);
    uint32_t number = 0;
    for (size_t at = size; at-- > 0;) number = number << 8 | static_cast<uint8_t>(bytes[at]);
    return number;
  }

  void read_header() {
    static_assert(PackedInput::kBytes >= UINT16_MAX, "the extra field is taken at once");
    crc_ = 0;
    if (take(3) != 0x088b1f) refuse("it does not start with a gzip header");
    const uint32_t flags = take(1);
    if ((flags & kReservedFlags) != 0) refuse("its header has unknown flags");
    take(6);
    if ((flags & kExtra) != 0) take(take(2));
    for (const Flag text : {kName, kComment}) {
      while ((flags & text) != 0 && take(1) != 0) continue;
    }
    const uint32_t header_crc = crc_ & 0xffff;
    if ((flags & kHeaderCrc) != 0 && take(2) != header_crc) refuse("its header fails its checksum");
  }

  void inflate() {
    try {
      unread_ = inflater_.next();
    } catch (const Inflater::Damage& damage) {
      refuse(damage.what());
    }
    crc_ = libdeflate_crc32(crc_, unread_.data(), unread_.size());
    unpacked_bytes_ += unread_.size();
    if (!unread_.empty()) return;
    in_member_ = false;
    const uint32_t content_crc = crc_;
    if (take(4) != content_crc) refuse("it fails its checksum");
    if (take(4) != static_cast<uint32_t>(unpacked_bytes_)) refuse("it is not of the size that it states");
  }

  [[noreturn]] void refuse(const char* reason) const {
    fail(Fault::kBadInput, "{} is damaged in gzip member {}: {}; replace the file or leave it out",
         input_.name(), member_, reason);
  }

  PackedInput input_;
  Inflater inflater_;
  std::string_view unread_;
  bool in_member_ = false;
  bool in_bgzf_ = false;
  uint64_t member_ = 0;
  uint32_t crc_ = 0;             // of the header, and then of the content
  uint64_t unpacked_bytes_ = 0;  // of this member
};

}  // namespace

std::unique_ptr<Decoder> gzip_decoder(FileSource& file) { return std::make_unique<GzipDecoder>(file); }

}  // namespace prefixsort
