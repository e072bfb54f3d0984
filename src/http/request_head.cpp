#include "http/request_head.h"

#include <boost/beast/core/detail/base64.hpp>

#include "base/ascii.h"
#include "http/http_error.h"
#include "input/decoding/compression.h"

namespace prefixsort {
namespace {

constexpr size_t kMagicBytes = 4;
constexpr int kMostSeparators = 2048;

std::string password_of(std::string_view basic_credentials) {
  namespace base64 = boost::beast::detail::base64;
  std::string pair(basic_credentials.size(), '\0');
  pair.resize(base64::decode(pair.data(), basic_credentials.data(), basic_credentials.size()).first);
  return pair.substr(pair.find(':') + 1);
}

}  // namespace

void RequestHead::add_field(std::string_view name, std::string_view value) {
  const auto [found, fresh] = fields.emplace(lower_case(name), value);
  if (!fresh && found->first == "host") throw HttpError(400, "the header Host is given twice");
  if (!fresh) found->second.append(", ").append(value);
  // A list's items take many times the memory of their text.
  const auto is_separator = [](char byte) { return byte == ',' || byte == ';' || byte == ' '; };
  if (std::ranges::count_if(found->second, is_separator) > kMostSeparators)
    throw HttpError(431, fmt::format("the header {} has too many items", name));
}

std::optional<std::string> RequestHead::field(const std::string& name) const {
  const auto found = fields.find(name);
  return found == fields.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::string> RequestHead::items(const std::string& name) const {
  const std::string list = lower_case(field(name).value_or(""));
  std::vector<std::string> items;
  for (const std::string_view item : split(list, ',')) {
    if (!trimmed(item).empty()) items.emplace_back(trimmed(item));
  }
  return items;
}

std::string RequestHead::token() const {
  const std::string authorization = field("authorization").value_or("");
  const std::vector<std::string_view> words = split(authorization, ' ');
  const std::string scheme = words.size() == 2 ? lower_case(words[0]) : "";
  if (scheme == "bearer") return std::string(words[1]);
  // pywb can send a token only as a password, and OpenWayback only as a cookie. Browsers add those to
  // requests that other sites make, so they must not change anything. But OutbackCDX's writers have only an
  // address to put one in, and a browser's POST always names its origin.
  if (!is_read() && (!target.starts_with("/outback/") || field("origin"))) return "";
  if (scheme == "basic") return password_of(words[1]);
  const std::string cookies = field("cookie").value_or("");
  for (const std::string_view cookie : split(cookies, ';')) {
    const std::string_view name = trimmed(cookie.substr(0, cookie.find('=')));
    if (name == "cdx_auth_token" || name == "cdx-auth-token")
      return std::string(trimmed(cookie.substr(cookie.find('=') + 1)));
  }
  return "";
}

void RequestHead::check_framing() const {
  if (const auto expectation = field("expect"); expectation && lower_case(*expectation) != "100-continue")
    throw HttpError(417, "the only Expect that is known is 100-continue");
  if (!field("transfer-encoding")) return;
  if (version < 11) throw HttpError(400, "HTTP/1.0 has no Transfer-Encoding; send Content-Length");
  if (field("content-length")) throw HttpError(400, "send Transfer-Encoding or Content-Length, not both");
  const std::vector<std::string> codings = items("transfer-encoding");
  if (codings == std::vector<std::string>{"chunked"}) return;
  throw HttpError(!codings.empty() && codings.back() == "chunked" ? 501 : 400,
                  "the only Transfer-Encoding that is taken is chunked; or send Content-Length");
}

BodyCheck::BodyCheck(const RequestHead& request) {
  if (!request.field("content-length") && !request.field("transfer-encoding"))
    throw HttpError(411, "this request needs a body, with Content-Length or in chunks");
  if (request.field("content-range"))
    throw HttpError(400,
                    "an upload cannot be resumed or sent in parts; send all of it, without Content-Range");
  if (lower_case(request.field("content-type").value_or("")).starts_with("multipart/"))
    throw HttpError(415,
                    "a multipart Content-Type is not unwrapped; send the file itself, as `curl -T` does");
  std::vector<std::string> codings = request.items("content-encoding");
  std::erase(codings, "identity");
  if (codings.empty()) return;
  coding_ = codings[0] == "x-gzip" ? "gzip" : codings[0];
  if (codings.size() > 1 || (coding_ != "gzip" && coding_ != "zstd")) {
    throw HttpError(415, fmt::format("the Content-Encoding '{}' is not taken; use gzip, zstd or none",
                                     fmt::join(codings, ", ")));
  }
}

void BodyCheck::add(std::string_view piece) { start_ += piece.substr(0, kMagicBytes - start_.size()); }

// The body is unpacked by its first bytes, as any input is.
void BodyCheck::finish() const {
  const bool fits = coding_ == "gzip" ? start_.starts_with("\x1f\x8b\x08")
                                      : detect_compression(start_) == Compression::kZstd;
  if (!coding_.empty() && !fits)
    throw HttpError(400, fmt::format("Content-Encoding says {}, but the body is not that", coding_));
}

}  // namespace prefixsort
