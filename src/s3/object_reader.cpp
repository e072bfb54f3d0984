#include "s3/object_reader.h"

#include <libdeflate.h>

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "s3/answers.h"
#include "s3/object_hashes.h"

namespace prefixsort {
namespace {

constexpr uint64_t kStepBytes = 256 << 10;

// Uses up the answer. Stops once it is past `most`.
uint64_t count_bytes(S3Call& call, uint64_t most) {
  std::string buffer(size_t{64} << 10, '\0');
  uint64_t bytes = 0;
  for (size_t some = 1; some > 0 && bytes <= most; bytes += some)
    some = call.read(buffer.data(), buffer.size());
  return bytes;
}

}  // namespace

void ObjectReader::read(uint64_t offset, char* out, size_t size, uint64_t end) {
  if (size == 0) return;
  if (std::exchange(is_reading_again_, false)) call_.reset();
  fetch(offset, out, size, end);
  if (unverified_.empty() || unverified_.back().end != offset) {
    unverified_.push_back({offset, offset});
    checksums_.reset();
  }
  Stretch& stretch = unverified_.back();
  stretch.end += size;
  stretch.crc = libdeflate_crc32(stretch.crc, out, size);
  if (stretch.begin == 0) hash(offset, {out, size}, end);
}

// Callers look at an object's first bytes before they know how far they will read, and choosing a hash may
// cost requests. So those bytes wait for the next read.
void ObjectReader::hash(uint64_t offset, std::string_view bytes, uint64_t end) {
  const bool may_be_whole = std::max(end, offset + bytes.size()) >= object_.bytes || (end == 0 && offset > 0);
  if (offset == 0) head_ = may_be_whole ? "" : bytes;
  if (!checksums_ && may_be_whole && head_.size() == offset) {
    checksums_.emplace(ObjectHashes(object_, has_md5_etag_, accepts_gzip_, check_).likeliest());
    checksums_->add(head_);
  }
  if (checksums_) checksums_->add(bytes);
}

void ObjectReader::verify() {
  std::vector<Stretch> stretches = std::exchange(unverified_, {});
  std::optional<ObjectChecksums> checksums = std::exchange(checksums_, std::nullopt);
  if (checksums && stretches.back().end == object_.bytes && checksums->finish() == Integrity::kSound)
    stretches.pop_back();
  // A small job may have no bytes left in its bound for a second sort.
  constexpr uint64_t kLongBytes = 1 << 20;
  if (trusts_long_ranges_)
    std::erase_if(stretches, [](const Stretch& one) { return one.end - one.begin > kLongBytes; });
  ObjectChecksums none;
  for (const Stretch& stretch : stretches)
    stretch.end - stretch.begin == object_.bytes ? verify_whole(stretch) : read_again(stretch, none);
}

void ObjectReader::verify_whole(const Stretch& stretch) {
  ObjectChecksums checksums(ObjectHashes(object_, has_md5_etag_, accepts_gzip_, check_).all());
  read_again(stretch, checksums);
  const Integrity integrity = checksums.finish();
  if (integrity == Integrity::kDamaged)
    fail(Fault::kFailed,
         "{} was damaged on its way from the server, or there: it does not match its ETag or checksum; check "
         "the network and any cache, or upload it again; if the server makes up ETags, as MinIO does with "
         "--no-compat, upload it with a checksum or Content-MD5",
         object_.url.text());
  is_unchecked_ = integrity == Integrity::kUnchecked;
  if (is_unchecked_) log("object_unchecked", "{} has no checksum to compare", object_.url.text());
}

void ObjectReader::read_again(const Stretch& stretch, ObjectChecksums& checksums) {
  if (!std::exchange(is_reading_again_, true)) call_.reset();
  std::string bytes;
  uint32_t crc = 0;
  for (uint64_t at = stretch.begin; at < stretch.end; at += bytes.size()) {
    bytes.resize(std::min(kStepBytes, stretch.end - at));
    fetch(at, bytes.data(), bytes.size(), stretch.end);
    crc = libdeflate_crc32(crc, bytes.data(), bytes.size());
    checksums.add(bytes);
  }
  if (crc != stretch.crc)
    fail(Fault::kFailed,
         "{} was damaged on its way from the server; check the network and any proxy or cache",
         object_.url.text());
}

void ObjectReader::fetch(uint64_t offset, char* out, size_t size, uint64_t end) {
  const uint64_t stop = offset + size;
  invariant(stop <= object_.bytes, "a read lies within its object");
  while (offset < stop) {
    const size_t got = with_retries(object_.url, [&] {
      check_();
      if (!call_ || next_ != offset) open(offset, std::clamp(end, stop, object_.bytes));
      std::unique_ptr<S3Call> call = std::move(call_);  // a failure drops it
      const size_t some = call->read(out, std::min(stop, end_) - offset);
      if (some == 0) throw Error(Fault::kUnreachable, "the answer ended early");
      next_ += some;
      if (next_ < end_) call_ = std::move(call);
      return some;
    });
    offset += got;
    out += got;
  }
}

void ObjectReader::open(uint64_t offset, uint64_t end) {
  call_.reset();
  const std::string range = fmt::format("{}-{}", offset, end - 1);
  S3Request request{"GET", object_.url, {}, {{"if-match", object_.etag}, {"range", "bytes=" + range}}};
  request.accepts_gzip = accepts_gzip_;
  // A cache would give its damaged copy again. Under another URL it has none of that. AWS's own SDKs add this
  // parameter, so most servers ignore it.
  if (is_reading_again_) request.query["x-id"] = "GetObject";
  auto call = std::make_unique<S3Call>(request);
  if (is_reading_again_ && call->status() >= 400 && !is_busy(call->status())) {
    request.query.clear();
    request.headers["cache-control"] = "no-cache";
    call = std::make_unique<S3Call>(request);
  }
  // Some servers send just the range, but with status 200.
  const auto is_whole = [&] { return call->status() == 200 && call->header("content-range").empty(); };
  // An answer in chunks does not tell its length, which must be known before any of it is used.
  std::string length = call->header("content-length");
  if (is_whole() && length.empty() && offset == 0) {
    length = std::to_string(count_bytes(*call, object_.bytes));
    call = std::make_unique<S3Call>(request);
  }
  const unsigned status = call->status();
  const bool succeeded = status / 100 == 2;
  // Some servers unpack an object with Content-Encoding: gzip unless the request accepts that. Others would
  // then pack their answers, so it is asked for only when needed.
  const std::string etag = quoted_etag(call->header("etag"));
  if (is_whole() &&
      (etag == "W/" + object_.etag || (etag == object_.etag && length != std::to_string(object_.bytes)))) {
    if (!std::exchange(accepts_gzip_, true)) throw Error(Fault::kUnreachable, "the server has unpacked it");
    fail(Fault::kBadInput, "the server does not send {} as it is stored; store it without a Content-Encoding",
         object_.url.text());
  }
  // The tag is compared here too, since a server or cache may ignore If-Match.
  if (status == kPreconditionFailed || status == kNotFound || status == kRangeNotSatisfiable ||
      (succeeded && etag != object_.etag))
    fail(Fault::kBadInput, "{} changed while the job ran; submit again once it is complete",
         object_.url.text());
  if (!succeeded) refuse(request, *call, parse_xml(call->read_all()));
  if (is_whole() ? offset != 0
                 : call->header("content-range") != fmt::format("bytes {}/{}", range, object_.bytes))
    refuse_answer(object_.url);
  has_md5_etag_ = has_md5_etag(object_, *call);
  call_ = std::move(call);
  next_ = offset;
  end_ = end;
}

}  // namespace prefixsort
