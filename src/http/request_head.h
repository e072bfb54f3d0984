#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace prefixsort {

// A request's line and headers, and what RFC 9110 and 9112 say of them. The checks throw HttpError.
struct RequestHead {
  std::string method;
  std::string target;
  unsigned version = 11;                      // 10 for HTTP/1.0
  std::map<std::string, std::string> fields;  // names in lower case; repeats are joined by commas

  void add_field(std::string_view name, std::string_view value);
  std::optional<std::string> field(const std::string& name) const;
  // The items of a field that is a list, in lower case.
  std::vector<std::string> items(const std::string& name) const;

  bool is_read() const { return method == "GET" || method == "HEAD"; }
  // The token that the request shows, if any.
  std::string token() const;
  // A body of unclear length would be cut short, and the rest taken for another request.
  void check_framing() const;
};

// Holds a request's body to its headers, so that no fragment or wrapping is sorted as if it were the keys.
class BodyCheck {
 public:
  explicit BodyCheck(const RequestHead& request);
  void add(std::string_view piece);
  void finish() const;

 private:
  std::string coding_;
  std::string start_;
};

}  // namespace prefixsort
