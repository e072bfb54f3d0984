#include "s3/object_hashes.h"

#include <algorithm>
#include <charconv>

#include "s3/answers.h"

namespace prefixsort {
namespace {

constexpr size_t kQuotedMd5Bytes = 34;
constexpr std::array<uint64_t, 10> kUsualPartMebibytes = {5, 8, 10, 15, 16, 32, 50, 64, 100, 128};

// 0 unless the text starts with a number.
uint64_t to_number(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

// The N of VALUE-N, or else 0.
uint64_t count_parts(std::string_view hash) {
  const size_t dash = hash.find('-');
  return dash == std::string_view::npos ? 0 : to_number(hash.substr(dash + 1));
}

// The usual ways to cut an object into `count` parts, or into any number of them if that is 0.
std::vector<std::vector<uint64_t>> guess_part_sizes(uint64_t bytes, uint64_t count) {
  std::vector<std::vector<uint64_t>> guesses;
  if (count <= 1) guesses.push_back({bytes});
  for (const uint64_t mebibytes : kUsualPartMebibytes) {
    const uint64_t size = mebibytes << 20;
    const uint64_t parts = (bytes + size - 1) / size;
    if (parts <= 1 || parts > S3Upload::kMostParts || (count != 0 && parts != count)) continue;
    guesses.emplace_back(parts, size).back() = bytes - ((parts - 1) * size);
  }
  return guesses;
}

}  // namespace

bool has_md5_etag(const S3Object& object, const S3Call& answer) {
  const std::string& etag = object.etag;
  if (etag.find_first_not_of("0123456789abcdef", 1) != kQuotedMd5Bytes - 1) return false;
  const bool has_parts = etag[kQuotedMd5Bytes - 1] == '-' && count_parts(etag) > 0;
  if (!has_parts && etag.size() != kQuotedMd5Bytes) return false;
  // Nothing hashes to zeros. MinIO gives them to a file that was put straight into its folder.
  if (etag.find_first_not_of('0', 1) == kQuotedMd5Bytes - 1) return false;
  if (!answer.header("x-goog-encryption-kms-key-name").empty() ||
      !answer.header("x-goog-component-count").empty())
    return false;
  // With --no-compat, MinIO gives a random UUID, of version 4, to an object that was sent without its MD5.
  const bool is_uuid = etag[13] == '4' && std::string_view("89ab").find(etag[17]) != std::string_view::npos;
  const bool is_minio = answer.header("server").starts_with("MinIO");
  if (!has_parts && is_uuid && is_minio) return false;
  // AWS's default, a key of the server's own, changes no ETag there or on MinIO. Elsewhere it may change
  // those of parts.
  const std::string encryption = answer.header("x-amz-server-side-encryption");
  return encryption.empty() ||
         (encryption == "AES256" && (!has_parts || is_minio || answer.header("server") == "AmazonS3"));
}

std::vector<ExpectedHash> ObjectHashes::all() {
  std::vector<Stated> stated = ask_checksums();
  Stated& tag = stated.emplace_back(etag());
  // S3's documents give no meaning to an ETag that has no count although its object has parts.
  if (has_md5_etag_ && tag.parts == 0 && ask_parts(stated.front().parts).count > 1)
    tag.hash.is_binding = false;
  std::vector<ExpectedHash> hashes;
  for (const Stated& one : stated) std::ranges::move(ways_of(one), std::back_inserter(hashes));
  // MinIO's gateways add "-1" to the ETag of the server behind them.
  if (tag.parts == 1) hashes.push_back({tag.hash.name, tag.hash.value, {}, false});
  return hashes;
}

std::vector<ExpectedHash> ObjectHashes::likeliest() {
  const Stated tag = etag();
  // The MD5 of more would take longer than asking whether there is a quicker checksum.
  constexpr uint64_t kSmallBytes = 16 << 20;
  if (has_md5_etag_ && tag.parts == 0 && object_.bytes <= kSmallBytes) return {tag.hash};
  const std::vector<Stated> checksums = ask_checksums();
  const Stated& first = checksums.empty() ? tag : checksums.front();
  return first.may_be_whole && first.parts == 0 ? std::vector{first.hash} : ways_of(first);
}

ObjectHashes::Stated ObjectHashes::etag() const {
  return {.hash = {"md5", object_.etag.substr(1, kQuotedMd5Bytes - 2), {}, has_md5_etag_},
          .parts = object_.etag.find('-') == kQuotedMd5Bytes - 1 ? count_parts(object_.etag) : 0,
          .may_be_whole = object_.etag.size() == kQuotedMd5Bytes,
          .may_be_composite = has_md5_etag_};
}

std::vector<ObjectHashes::Stated> ObjectHashes::ask_checksums() const {
  // The answer to a GET of a range leaves them out.
  const std::unique_ptr<S3Call> answer = ask("HEAD", {}, {{"x-amz-checksum-mode", "ENABLED"}});
  if (!answer) return {};
  const std::string type = answer->header("x-amz-checksum-type");
  std::vector<Stated> stated;
  for (const char* name : kChecksumNames) {
    const std::string value = answer->header(fmt::format("x-amz-checksum-{}", name).c_str());
    if (value.empty()) continue;
    const uint64_t parts = count_parts(value);
    stated.push_back({.hash = {name, value.substr(0, value.find('-'))},
                      .parts = parts > 0 ? parts : etag().parts,
                      .may_be_whole = parts == 0 && (type != "COMPOSITE" || etag().parts == 0),
                      .may_be_composite = parts > 0 || type != "FULL_OBJECT"});
  }
  return stated;
}

const ObjectHashes::Parts& ObjectHashes::ask_parts(uint64_t count) {
  if (parts_) return *parts_;
  Parts& parts = parts_.emplace(Parts{count});
  if (count == 1) return parts = {1, {object_.bytes}};
  // Some servers heed `partNumber` only in a GET. Its body is left unread.
  for (const char* method : {"HEAD", "GET"}) {
    uint64_t bytes = 0;
    while (parts.sizes.size() < S3Upload::kMostParts &&
           (bytes < object_.bytes || parts.sizes.size() < parts.count)) {
      const auto answer = ask(method, {{"partNumber", std::to_string(parts.sizes.size() + 1)}}, {});
      if (!answer) break;
      if (parts.count == 0) parts.count = to_number(answer->header("x-amz-mp-parts-count"));
      const std::string length = answer->header("content-length");
      if (answer->status() != kPartialContent || length.empty()) break;
      bytes += parts.sizes.emplace_back(to_number(length));
    }
    if (bytes == object_.bytes && parts.count == 0) parts.count = parts.sizes.size();
    if (bytes == object_.bytes && parts.count == parts.sizes.size()) break;
    parts.sizes.clear();
  }
  return parts;
}

// Null unless the server answers with success, and for this version.
std::unique_ptr<S3Call> ObjectHashes::ask(const char* method, const HttpFields& query,
                                          const HttpFields& headers) const {
  const S3Request request{.method = method,
                          .url = object_.url,
                          .query = query,
                          .headers = headers,
                          .accepts_gzip = accepts_gzip_};
  return with_retries(object_.url, [&] {
    check_();
    auto call = std::make_unique<S3Call>(request);
    if (is_busy(call->status())) refuse(request, *call, {});
    if (call->status() / 100 != 2 || quoted_etag(call->header("etag")) != object_.etag) call.reset();
    return call;
  });
}

std::vector<ExpectedHash> ObjectHashes::ways_of(const Stated& stated) {
  const ExpectedHash& hash = stated.hash;
  std::vector<ExpectedHash> ways;
  if (stated.may_be_whole) ways.push_back(hash);
  if (!stated.may_be_composite) return ways;
  const Parts& parts = ask_parts(stated.parts);
  const bool is_told = !parts.sizes.empty();
  for (const auto& sizes :
       is_told ? std::vector(1, parts.sizes) : guess_part_sizes(object_.bytes, parts.count))
    ways.push_back({hash.name, hash.value, sizes, hash.is_binding && is_told});
  return ways;
}

}  // namespace prefixsort
