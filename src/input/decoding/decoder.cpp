#include "input/decoding/decoder.h"

#include <bit>
#include <utility>

#include "base/error.h"
#include "input/decoding/compression.h"
#include "input/decoding/foreign_formats.h"

namespace prefixsort {
namespace {

class JoinedMembers final : public Source {
 public:
  JoinedMembers(std::unique_ptr<Decoder> decoder, std::string name, bool checks_content)
      : decoder_(std::move(decoder)), name_(std::move(name) + ", once unpacked,"), checks_(checks_content) {}

  size_t read(char* out, size_t size) override {
    while (unread_.empty()) {
      if (const size_t got = in_member_ ? decoder_->read(out, size) : 0; got > 0) return noted(out, got);
      in_member_ = decoder_->next_member();
      if (!in_member_) {
        if (checks_) check_end();
        return 0;
      }
      if (last_.bytes > 0) before_last_ = std::exchange(last_, {});
      if (checks_) check_head();
    }
    const size_t got = unread_.copy(out, size);
    unread_.remove_prefix(got);
    return noted(out, got);
  }

 private:
  struct Member {
    uint64_t bytes = 0;
    bool ends_line = true;
  };

  size_t noted(const char* out, size_t size) {
    last_ = {last_.bytes + size, out[size - 1] == '\n'};
    return size;
  }

  // A packer that works in blocks ends its members anywhere, and all but the last have one size. So a last
  // line without LF at the end of a full block is half a line, but for once in as many files as a block has
  // bytes. A lone member has none to compare with, but most blocks are a power of two long.
  void check_end() const {
    constexpr uint64_t kLeastBlockBytes = 16 << 10;
    const bool is_full =
        before_last_.bytes > 0 ? last_.bytes == before_last_.bytes : std::has_single_bit(last_.bytes);
    if (last_.ends_line || !is_full || last_.bytes < kLeastBlockBytes) return;
    fail(
        Fault::kBadInput,
        "{} ends in mid-line after a full block, so it seems cut short; replace the file, or if it is whole, "
        "end its last line with LF",
        name_);
  }

  std::string unpack(size_t most_bytes) {
    std::string bytes(most_bytes, '\0');
    size_t size = 0;
    for (size_t got = 1; got > 0 && size < most_bytes; size += got)
      got = decoder_->read(bytes.data() + size, most_bytes - size);
    bytes.resize(size);
    return bytes;
  }

  void check_head() {
    head_ = at_start_ ? read_head([this](size_t, size_t size) { return unpack(size); }) : unpack(kHeadBytes);
    unread_ = head_;
    const size_t size = head_.size();
    // A later member may start inside a key, so a few bytes prove nothing there, and neither do tags.
    constexpr size_t kLeastLaterBytes = 20;
    if (at_start_ || size >= kLeastLaterBytes) refuse_binary_format(unread_, name_);
    if (at_start_) refuse_web_page(unread_, name_);
    at_start_ = at_start_ && is_all_blank(head_);
  }

  std::unique_ptr<Decoder> decoder_;
  std::string name_;
  bool checks_;
  bool at_start_ = true;
  bool in_member_ = false;
  Member last_;
  Member before_last_;
  std::string head_;
  std::string_view unread_;  // of the head
};

}  // namespace

std::unique_ptr<Source> join_members(std::unique_ptr<Decoder> decoder, std::string name,
                                     bool checks_content) {
  return std::make_unique<JoinedMembers>(std::move(decoder), std::move(name), checks_content);
}

void PackedInput::refill(size_t least_bytes) {
  end_ -= begin_;
  std::memmove(buffer_.data(), buffer_.data() + std::exchange(begin_, 0), end_);
  for (size_t got = 1; got > 0 && end_ < least_bytes; end_ += got)
    got = file_.read(buffer_.data() + end_, kBytes - end_);
  if (end_ < least_bytes) std::memset(buffer_.data() + end_, 0, kPaddingBytes);
}

}  // namespace prefixsort
