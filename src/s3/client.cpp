#include "s3/client.h"

#include <libdeflate.h>

#include <algorithm>
#include <atomic>
#include <boost/property_tree/xml_parser.hpp>
#include <charconv>
#include <numeric>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "base/error.h"

namespace prefixsort {
namespace {

using Xml = boost::property_tree::ptree;

constexpr unsigned kOk = 200;
constexpr unsigned kPartialContent = 206;
constexpr unsigned kNotFound = 404;
constexpr unsigned kPreconditionFailed = 412;
constexpr unsigned kRangeNotSatisfiable = 416;
constexpr unsigned kNotImplemented = 501;

constexpr size_t kQuotedMd5Bytes = 34;
constexpr uint64_t kStepBytes = 256 << 10;

// A server that has never answered is more likely a wrong address than an outage.
constexpr int64_t kPatienceMs = 30'000;
constexpr int64_t kFirstPatienceMs = 3'000;
std::atomic<bool> ever_answered = false;

// Empty unless the text is XML.
Xml parse_xml(const std::string& text) {
  Xml document;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, document, boost::property_tree::xml_parser::no_comments);
  } catch (const boost::property_tree::ptree_error&) {
    document.clear();
  }
  return document;
}

std::string text_of(const Xml& element, const char* path) { return element.get(path, ""); }

// Repeats `attempt` while it throws kUnreachable, with pauses that grow and are spread at random.
// Plain HTTP may damage a request on its way, so a refusal counts only if it comes several times in a row.
template <typename Attempt>
auto with_retries(const S3Url& url, const Attempt& attempt) {
  constexpr int64_t kMostPauseMs = 2'000;
  constexpr unsigned kLeastRefusals = 5;
  unsigned refusals = 0;
  std::optional<int64_t> first_failure_ms;
  for (int64_t pause_ms = 20;; pause_ms = std::min(2 * pause_ms, kMostPauseMs)) {
    try {
      return attempt();
    } catch (const Error& error) {
      const bool refused = error.fault() == Fault::kBadInput;
      refusals = refused ? refusals + 1 : 0;
      if (refused ? refusals == kLeastRefusals : error.fault() != Fault::kUnreachable) throw;
      if (!first_failure_ms) first_failure_ms = steady_ms();
      if (!refused && steady_ms() - *first_failure_ms > (ever_answered ? kPatienceMs : kFirstPatienceMs))
        fail(Fault::kFailed, "cannot reach {} ({}); check the server, and the nodes' AWS_ENDPOINT_URL",
             url.text(), error.what());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % (pause_ms + 1)));
  }
}

bool is_busy(unsigned status) {
  return (status >= 500 && status != kNotImplemented) || status == 408 || status == 409 || status == 429;
}

// Throws kUnreachable if another try may succeed.
[[noreturn]] void refuse(const S3Request& request, const S3Call& call, const Xml& body) {
  const unsigned status = call.status();
  const std::string code = text_of(body, "Error.Code");
  const std::string reason =
      code.empty() ? fmt::format("HTTP status {}{}", status, status / 100 == 2 ? " with no result" : "")
                   : fmt::format("{}: {:.300}", code, text_of(body, "Error.Message"));
  std::string region = call.header("x-amz-bucket-region");
  if (region.empty()) region = text_of(body, "Error.Region");
  if (is_busy(status) || status / 100 == 2 || code == "RequestTimeout" ||
      code == "XAmzContentSHA256Mismatch" || code == "BadDigest" ||
      (region != call.region() && note_region(request.url.bucket, region)))
    throw Error(Fault::kUnreachable, reason);
  const S3Settings& settings = S3Settings::from_environment();
  std::string advice = "check its name, and the nodes' AWS variables";
  if (status == 403 && settings.access_key.empty() && settings.credentials_file.empty())
    advice = "start the nodes with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
  if (code == "ExpiredToken") {
    // Whatever renews the file may be a little late.
    if (!settings.credentials_file.empty())
      throw Error(Fault::kUnreachable, fmt::format("{}; renew {}", reason, settings.credentials_file));
    advice = "name a file in the nodes' AWS_SHARED_CREDENTIALS_FILE in place of their keys, and renew it";
  }
  fail(Fault::kBadInput, "cannot {} {} ({}); {}",
       request.method == "GET" || request.method == "HEAD" ? "read" : "write",
       (request.url + (request.query.contains("prefix") ? request.query.at("prefix") : "")).text(), reason,
       advice);
}

// The answer to a HEAD has no body, so a GET must find the cause.
void explain_head(const S3Url& url) {
  const S3Request request{"GET", url, {}, {{"range", "bytes=0-0"}}};
  S3Call call(request);
  if (call.status() / 100 == 2 || call.status() == kNotFound || call.status() == kRangeNotSatisfiable) return;
  refuse(request, call, parse_xml(call.read_all()));
}

[[noreturn]] void refuse_answer(const S3Url& url) {
  fail(Fault::kBadInput, "the server of {} does not answer as S3 does; check the nodes' AWS_ENDPOINT_URL",
       url.text());
}

struct Response {
  unsigned status = 0;
  bool succeeded = false;
  std::string body;
  std::string etag;
  std::string length;
  std::string modified;
};

// The statuses `tolerated` do not throw. A request with a `result` can still fail after its status has been
// sent, so only that element of the body shows success.
Response send(const S3Request& request, std::initializer_list<unsigned> tolerated = {},
              const char* result = nullptr) {
  return with_retries(request.url, [&] {
    S3Call call(request);
    ever_answered = true;
    Response response{call.status(),       call.status() / 100 == 2,      call.read_all(),
                      call.header("etag"), call.header("content-length"), call.header("last-modified")};
    if (result != nullptr && parse_xml(response.body).count(result) == 0) {
      if (response.succeeded && call.header("content-type").starts_with("text/html"))
        refuse_answer(request.url);
      response.succeeded = false;
      // A server that has crashed may have lost a part, and then the upload is as good as gone.
      if (text_of(parse_xml(response.body), "Error.Code") == "InvalidPart") return response;
    }
    if (request.query.contains("partNumber") && response.etag.empty()) response.succeeded = false;
    if (response.succeeded || std::ranges::count(tolerated, call.status()) > 0) return response;
    if (request.method == "HEAD" && call.status() < 500) explain_head(request.url);
    refuse(request, call, parse_xml(response.body));
  });
}

Xml ask(const S3Request& request, const char* root) {
  return parse_xml(send(request, {}, root).body).get_child(root);
}

S3Object to_object(const S3Url& url, std::string_view bytes, const std::string& etag, const std::string& time,
                   const char* time_format) {
  S3Object object{url, 0, etag};
  std::tm fields{};
  if (std::from_chars(bytes.begin(), bytes.end(), object.bytes).ec != std::errc() || etag.empty() ||
      ::strptime(time.c_str(), time_format, &fields) == nullptr)
    refuse_answer(url);
  if (!etag.ends_with('"')) object.etag = '"' + etag + '"';
  object.modified_ns = static_cast<uint64_t>(::timegm(&fields)) * 1'000'000'000;
  return object;
}

// XML cannot hold every key, so listings escape them as forms do.
std::string unescape(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<uint8_t>(text[at] == '+' ? ' ' : text[at]);
    if (text[at] == '%' && at + 2 < text.size()) {
      std::from_chars(text.begin() + at + 1, text.begin() + at + 3, byte, 16);
      at += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

S3Page to_page(const std::string& bucket, const Xml& listing) {
  const bool escaped = text_of(listing, "EncodingType") == "url";
  S3Page page;
  for (const auto& [name, item] : listing) {
    if (name != "Contents" && name != "CommonPrefixes") continue;
    const std::string key = text_of(item, name == "Contents" ? "Key" : "Prefix");
    const S3Url url{bucket, escaped ? unescape(key) : key};
    if (name == "Contents")
      page.objects.push_back(to_object(url, text_of(item, "Size"), text_of(item, "ETag"),
                                       text_of(item, "LastModified"), "%Y-%m-%dT%H:%M:%S"));
    else
      page.folders.push_back(url);
  }
  page.is_last = text_of(listing, "IsTruncated") != "true";
  return page;
}

// Uses up the answer. Stops once it is past `most`.
uint64_t count_bytes(S3Call& call, uint64_t most) {
  std::string buffer(size_t{64} << 10, '\0');
  uint64_t bytes = 0;
  for (size_t some = 1; some > 0 && bytes <= most; bytes += some)
    some = call.read(buffer.data(), buffer.size());
  return bytes;
}

// 0 unless the ETag is that of an upload in parts.
uint16_t count_parts(std::string_view etag) {
  uint16_t count = 0;
  if (etag.size() > kQuotedMd5Bytes && etag[kQuotedMd5Bytes - 1] == '-')
    std::from_chars(etag.begin() + kQuotedMd5Bytes, etag.end(), count);
  return count;
}

// Whether the ETag is the object's MD5, or that of its parts' MD5s, by what the answer to a GET tells.
bool is_made_of_md5s(const S3Object& object, const S3Call& answer) {
  const std::string& etag = object.etag;
  const bool has_parts = count_parts(etag) > 0;
  if (etag.find_first_not_of("0123456789abcdef", 1) != kQuotedMd5Bytes - 1 ||
      (!has_parts && etag.size() != kQuotedMd5Bytes))
    return false;
  if (object.url.bucket.ends_with("--x-s3") || !answer.header("x-goog-encryption-kms-key-name").empty() ||
      !answer.header("x-goog-component-count").empty())
    return false;
  // With --no-compat, MinIO gives a random UUID, of version 4, to an object that was sent without its MD5.
  const bool is_uuid = etag[13] == '4' && std::string_view("89ab").find(etag[17]) != std::string_view::npos;
  if (!has_parts && is_uuid && answer.header("server").starts_with("MinIO")) return false;
  // AWS's default, a key of the server's own, changes no ETag. On MinIO it changes those of parts.
  const std::string encryption = answer.header("x-amz-server-side-encryption");
  return encryption.empty() ||
         (encryption == "AES256" && (!has_parts || answer.header("server") == "AmazonS3"));
}

// Null unless the server answers with this status, and for this version.
std::unique_ptr<S3Call> ask_head(const S3Object& object, const S3Request& request, unsigned status) {
  return with_retries(object.url, [&] {
    auto call = std::make_unique<S3Call>(request);
    if (is_busy(call->status())) refuse(request, *call, {});
    if (call->status() != status || call->header("etag") != object.etag) call.reset();
    return call;
  });
}

// Empty unless the server tells them.
std::vector<uint64_t> ask_part_sizes(const S3Object& object, const std::function<void()>& check) {
  const uint16_t count = count_parts(object.etag);
  if (count == 1) return {object.bytes};
  std::vector<uint64_t> sizes;
  while (sizes.size() < count) {
    check();
    const S3Request request{"HEAD", object.url, {{"partNumber", std::to_string(sizes.size() + 1)}}};
    const std::unique_ptr<S3Call> answer = ask_head(object, request, kPartialContent);
    const std::string length = answer ? answer->header("content-length") : "";
    if (std::from_chars(length.data(), length.data() + length.size(), sizes.emplace_back()).ec != std::errc())
      return {};
  }
  if (std::reduce(sizes.begin(), sizes.end()) != object.bytes) sizes.clear();
  return sizes;
}

}  // namespace

void list_objects(const S3Url& prefix, const S3ListOptions& options,
                  const std::function<bool(const S3Page&)>& take) {
  constexpr int kMostListings = 6;
  S3Request request{
      "GET", {prefix.bucket}, {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix.key}}};
  if (!options.recursive) request.query["delimiter"] = "/";
  if (!options.start_after.empty()) request.query["start-after"] = options.start_after;
  while (true) {
    Xml listing = ask(request, "ListBucketResult");
    S3Page page = to_page(prefix.bucket, listing);
    // A listing has no checksum, so it counts once it has come twice. One that keeps changing is taken as it
    // is. So is the token of a server that makes a new one each time.
    std::set<std::string> tokens = {text_of(listing, "NextContinuationToken")};
    for (int tries = kMostListings; tries > 1 && !page.is_steady; --tries) {
      listing = ask(request, "ListBucketResult");
      const S3Page earlier = std::exchange(page, to_page(prefix.bucket, listing));
      const bool is_repeated = !tokens.insert(text_of(listing, "NextContinuationToken")).second;
      page.is_steady = page == earlier && (is_repeated || tokens.size() > 2);
    }
    if (!take(page) || page.is_last) return;
    const std::string token = text_of(listing, "NextContinuationToken");
    if (token.empty() || std::exchange(request.query["continuation-token"], token) == token)
      refuse_answer(prefix);
  }
}

std::optional<S3Object> find_object(const S3Url& url) {
  Response response = send({"HEAD", url}, {kNotFound});
  // See ObjectReader::open.
  if (response.succeeded && (response.length.empty() || response.etag.starts_with("W/")))
    response = send({.method = "HEAD", .url = url, .accepts_gzip = true}, {kNotFound});
  if (!response.succeeded) return std::nullopt;
  return to_object(url, response.length, response.etag, response.modified, "%a, %d %b %Y %H:%M:%S");
}

std::optional<std::string> get_object(const S3Url& url) {
  const Response response = send({"GET", url}, {kNotFound});
  return response.succeeded ? std::optional(response.body) : std::nullopt;
}

void put_object(const S3Url& url, const std::string& bytes) { send({"PUT", url, {}, {}, bytes}); }

void put_object(const S3Url& url, const Spool& bytes) {
  send({.method = "PUT", .url = url, .body_file = &bytes});
}

bool put_object_if_absent(const S3Url& url, const std::string& bytes) {
  const S3Request request{"PUT", url, {}, {{"if-none-match", "*"}}, bytes};
  return send(request, {kPreconditionFailed, kNotImplemented}).status == kPreconditionFailed;
}

void delete_object(const S3Url& url) { send({"DELETE", url}, {kNotFound}); }

void ObjectReader::read(uint64_t offset, char* out, size_t size, uint64_t end) {
  fetch(offset, out, size, end);
  if (unverified_.empty() || unverified_.back().end != offset) {
    unverified_.push_back({offset, offset});
    md5_.reset();
    if (offset == 0 && object_.etag.size() == kQuotedMd5Bytes) md5_.emplace("MD5");
  }
  unverified_.back().end += size;
  unverified_.back().crc = libdeflate_crc32(unverified_.back().crc, out, size);
  if (md5_) md5_->add({out, size});
}

void ObjectReader::verify() {
  std::vector<Stretch> stretches = std::exchange(unverified_, {});
  std::optional<StreamHash> md5 = std::exchange(md5_, std::nullopt);
  if (md5 && stretches.back().end == object_.bytes && object_.etag == '"' + to_hex(md5->finish()) + '"')
    stretches.pop_back();
  for (const Stretch& stretch : stretches) {
    uint32_t crc = 0;
    const Take take = [&](uint64_t, std::string_view bytes) {
      crc = libdeflate_crc32(crc, bytes.data(), bytes.size());
    };
    if (stretch.end - stretch.begin < object_.bytes || !read_checked(take))
      read_through(stretch.begin, stretch.end, take);
    if (crc != stretch.crc)
      fail(Fault::kFailed, "{} was damaged on its way from the server; check the network and any proxy",
           object_.url.text());
  }
}

bool ObjectReader::read_checked(const Take& take) {
  ObjectChecksums checksums = find_checksums();
  if (checksums.empty()) return false;
  read_through(0, object_.bytes, [&](uint64_t offset, std::string_view bytes) {
    checksums.add(bytes);
    take(offset, bytes);
  });
  if (!checksums.any_matches())
    fail(Fault::kFailed,
         "{} was damaged on its way from the server, or there: it does not match its ETag or checksum; check "
         "the network and any cache, or upload it again; if the server makes up ETags, as MinIO does with "
         "--no-compat, upload it with a checksum or Content-MD5",
         object_.url.text());
  return true;
}

ObjectChecksums ObjectReader::find_checksums() const {
  const bool has_parts = count_parts(object_.etag) > 0;
  ObjectChecksums checksums;
  std::optional<std::vector<uint64_t>> sizes;
  const auto expect = [&](const char* name, const std::string& value, bool is_composite) {
    if (!is_composite) return checksums.expect(name, value);
    if (!sizes) sizes = ask_part_sizes(object_, check_);
    if (!sizes->empty()) checksums.expect(name, value.substr(0, value.find('-')), *sizes);
  };
  if (has_md5_etag_) expect("md5", object_.etag.substr(1, kQuotedMd5Bytes - 2), has_parts);
  // The answer to a GET of a range leaves them out.
  const S3Request request{"HEAD", object_.url, {}, {{"x-amz-checksum-mode", "ENABLED"}}};
  const std::unique_ptr<S3Call> answer = ask_head(object_, request, kOk);
  for (const char* name : kChecksumNames) {
    const std::string value = answer ? answer->header(fmt::format("x-amz-checksum-{}", name).c_str()) : "";
    if (value.empty()) continue;
    // A composite one ends in the number of parts, but some servers leave that out, and others its type.
    const bool has_count = value.find('-') != std::string::npos;
    if (!has_count) expect(name, value, false);
    if (has_parts && answer->header("x-amz-checksum-type") != "FULL_OBJECT") expect(name, value, true);
  }
  return checksums;
}

void ObjectReader::read_through(uint64_t begin, uint64_t end, const Take& take) {
  std::string bytes;
  for (uint64_t at = begin; at < end; at += bytes.size()) {
    bytes.resize(std::min(kStepBytes, end - at));
    fetch(at, bytes.data(), bytes.size(), end);
    take(at, bytes);
  }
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
  auto call = std::make_unique<S3Call>(request);
  // An answer in chunks does not tell its length, which must be known before any of it is used.
  std::string length = call->header("content-length");
  if (call->status() == 200 && length.empty() && offset == 0) {
    length = std::to_string(count_bytes(*call, object_.bytes));
    call = std::make_unique<S3Call>(request);
  }
  const unsigned status = call->status();
  const bool succeeded = status / 100 == 2;
  // Some servers unpack an object with Content-Encoding: gzip unless the request accepts that. Others would
  // then pack their answers, so it is asked for only when needed.
  const std::string etag = call->header("etag");
  if (status == 200 &&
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
  if (status == 200 ? offset != 0
                    : call->header("content-range") != fmt::format("bytes {}/{}", range, object_.bytes))
    refuse_answer(object_.url);
  has_md5_etag_ = is_made_of_md5s(object_, *call);
  call_ = std::move(call);
  next_ = offset;
  end_ = end;
}

uint64_t S3Upload::part_bytes(uint64_t most_bytes) {
  constexpr uint64_t kLeastPartBytes = 8 << 20;
  constexpr uint64_t kMostParts = 10'000;
  return std::max(kLeastPartBytes, (most_bytes / kMostParts) + 1);
}

S3Upload S3Upload::start(const S3Url& url) {
  return {url, text_of(ask({"POST", url, {{"uploads", ""}}}, "InitiateMultipartUploadResult"), "UploadId")};
}

std::vector<S3Upload> S3Upload::list(const S3Url& prefix) {
  std::vector<S3Upload> uploads;
  for (const auto& [name, item] : ask({"GET", {prefix.bucket}, {{"uploads", ""}, {"prefix", prefix.key}}},
                                      "ListMultipartUploadsResult")) {
    if (name == "Upload")
      uploads.push_back({{prefix.bucket, text_of(item, "Key")}, text_of(item, "UploadId")});
  }
  return uploads;
}

void S3Upload::add_part(const Spool& bytes) {
  const HttpFields query = {{"partNumber", std::to_string(etags.size() + 1)}, {"uploadId", id}};
  etags.push_back(send({.method = "PUT", .url = url, .query = query, .body_file = &bytes}).etag);
}

bool S3Upload::is_open() const {
  return send({"GET", url, {{"max-parts", "1"}, {"uploadId", id}}}, {kNotFound}).succeeded;
}

bool S3Upload::complete() const {
  std::string parts;
  for (size_t at = 0; at < etags.size(); ++at)
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", at + 1, etags[at]);
  const std::string body = "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>";
  return send({"POST", url, {{"uploadId", id}}, {{"content-type", "application/xml"}}, body}, {kNotFound},
              "CompleteMultipartUploadResult")
      .succeeded;
}

void S3Upload::abort() const { send({"DELETE", url, {{"uploadId", id}}}, {kNotFound}); }

}  // namespace prefixsort
