#include "input/file_digest.h"

#include <openssl/evp.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "base/varint.h"

namespace prefixsort {
namespace {

constexpr uint64_t kBlockBytes = 64 << 10;
constexpr size_t kKeyBytes = 32;

uint64_t next_block_start(uint64_t offset, uint64_t file_bytes) {
  return std::min(file_bytes, (std::min(offset, file_bytes) + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
}

const unsigned char* as_unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

void require(bool success) {
  if (!success) fail(Fault::kFailed, "OpenSSL cannot compute Poly1305");
}

// A sum over single bytes, so that it does not matter where readers cut them.
Hash128 mark(uint64_t offset, std::string_view bytes) {
  Hash128 sum = 0;
  for (const char byte : bytes) sum += checksum({&byte, 1}, offset++);
  return sum;
}

}  // namespace

struct FileDigester::Mac {
  std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> kind{EVP_MAC_fetch(nullptr, "POLY1305", nullptr),
                                                         EVP_MAC_free};
  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context{
      kind ? EVP_MAC_CTX_new(kind.get()) : nullptr, EVP_MAC_CTX_free};
  std::string key;
};

FileDigester::FileDigester(const InputFile& file, std::string_view secret, uint64_t begin, uint64_t end)
    : file_(file),
      hash_(secret),
      mac_(std::make_unique<Mac>()),
      next_(next_block_start(begin, file.size())),
      end_(next_block_start(end, file.size())) {
  require(mac_->context != nullptr);
  mac_->key = secret.substr(secret.size() - kKeyBytes);
}

FileDigester::~FileDigester() = default;

void FileDigester::add(uint64_t offset, std::string_view bytes) {
  takes_lines_ = true;
  read_up_to(std::min(offset, end_), [] {});
  const size_t first = std::clamp(next_, offset, offset + bytes.size()) - offset;
  const size_t last = std::clamp(end_, offset, offset + bytes.size()) - offset;
  take(bytes.substr(first, last - first));
  sum_ += mark(offset, bytes.substr(0, first)) + mark(offset + last, bytes.substr(last));
}

Hash128 FileDigester::finish_taken() {
  takes_lines_ = true;
  read_up_to(end_, [] {});
  if (file_.is_object()) file_.check_unchanged();  // its reader's check came before those bytes
  return sum_;
}

Hash128 FileDigester::finish(const std::function<void()>& check) {
  read_up_to(end_, check);
  file_.check_unchanged();
  return sum_;
}

void FileDigester::read_up_to(uint64_t offset, const std::function<void()>& check) {
  for (std::string bytes; next_ < offset; take(bytes)) {
    check();
    bytes.resize(std::min(4 * kBlockBytes, offset - next_));
    file_.read_at(next_, bytes.data(), bytes.size(), offset);
    if (takes_lines_) sum_ -= mark(next_, bytes);
  }
}

void FileDigester::take(std::string_view bytes) {
  EVP_MAC_CTX* const context = mac_->context.get();
  while (!bytes.empty()) {
    if (next_ % kBlockBytes == 0)
      require(EVP_MAC_init(context, as_unsigned(mac_->key), kKeyBytes, nullptr) == 1);
    const std::string_view some = bytes.substr(0, kBlockBytes - (next_ % kBlockBytes));
    require(EVP_MAC_update(context, as_unsigned(some), some.size()) == 1);
    bytes.remove_prefix(some.size());
    next_ += some.size();
    if (next_ % kBlockBytes == 0 || next_ == end_) end_block();
  }
}

void FileDigester::end_block() {
  std::string term(sizeof(Hash128), '\0');
  size_t written = 0;
  require(EVP_MAC_final(mac_->context.get(), reinterpret_cast<unsigned char*>(term.data()), &written,
                        term.size()) == 1);
  append_varint(term, next_);
  sum_ += hash_(term);
}

}  // namespace prefixsort
