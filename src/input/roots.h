#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file.h"
#include "s3/url.h"

namespace prefixsort {

// The folders and S3 prefixes under which a node may read, or write. Paths are judged by where they lead, not
// by how they look.
class Roots {
 public:
  enum class Place : uint8_t { kInside, kAbove, kOutside };  // above: a folder on the way to a root

  // `kind` is "input" or "output", for messages.
  explicit Roots(const std::vector<Path>& roots, std::string_view kind = "input");

  // `open` then refuses what is, or lies in, any of these.
  void keep_secret(const std::vector<Path>& places);

  // The path need not exist. One that is above a root may be inside another too.
  Place place_of(const Path& path) const;
  bool contains(const Path& path) const;
  // The innermost one that has this path or URL, ended by a slash.
  std::optional<std::string> root_of(const std::string& path) const;
  // Opens a regular file inside the roots, even while links are being swapped, or throws kBadInput. It
  // never opens a cluster's secrets.
  File open(const Path& path) const;
  // The same for a path that a user has given: the error does not tell what exists outside.
  File open_named(const Path& path) const;
  // Throws kBadInput unless it is inside.
  void check(const S3Url& url) const;
  [[noreturn]] void refuse(const Path& path) const;

 private:
  struct Found {
    Place place = Place::kOutside;
    std::optional<std::string> root;  // if it is inside
  };
  Found find(const Path& real, const Path& given, Place enough) const;
  bool is_secret(const Path& real) const;

  std::string kind_;
  std::vector<std::string> folders_;  // URLs or absolute paths, each ended by a slash; longest first
  std::vector<std::string> secrets_;  // real paths, each ended by a slash
};

// Throws kBadInput with the reason in errno.
[[noreturn]] void refuse_unreadable(const Path& path);

}  // namespace prefixsort
