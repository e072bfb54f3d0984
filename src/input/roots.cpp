#include "input/roots.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/disk_call.h"
#include "base/error.h"

namespace prefixsort {
namespace {

std::string with_slash(const Path& path) { return (path / "").string(); }

Path resolve(const Path& path) {
  const DiskCall call(Storage::kInput);
  std::error_code error;
  const Path real = std::filesystem::weakly_canonical(path, error);
  if (error) fail(Fault::kBadInput, "cannot read {}: {}", path.string(), error.message());
  return real;
}

}  // namespace

Roots::Roots(const std::vector<Path>& roots, std::string_view kind) : kind_(kind) {
  for (const Path& root : roots) {
    folders_.push_back(is_s3_url(root.native()) ? S3Url::parse_folder(root.native()).text()
                                                : with_slash(std::filesystem::absolute(root)));
  }
  std::ranges::sort(folders_, std::greater(), &std::string::size);
}

void Roots::keep_secret(const std::vector<Path>& places) {
  for (const Path& place : places) {
    std::error_code broken;
    const Path real = std::filesystem::weakly_canonical(place, broken);
    secrets_.push_back(with_slash(broken ? place : real));
  }
}

// Another host's folders, or a backup of them, may lie on a shared mount. They are known by their layout.
bool Roots::is_secret(const Path& real) const {
  constexpr std::array<std::pair<std::string_view, const char*>, 2> kFoldersAndNeighbours = {
      {{"/secrets/", "/cluster.json"}, {"/agreed/", "/identity"}}};
  const std::string text = with_slash(real);
  for (const auto& [folder, neighbour] : kFoldersAndNeighbours) {
    for (size_t at = 0; (at = text.find(folder, at)) != std::string::npos; ++at) {
      if (std::error_code ignored; std::filesystem::exists(text.substr(0, at) + neighbour, ignored))
        return true;
    }
  }
  return std::ranges::any_of(secrets_, [&](const std::string& place) { return text.starts_with(place); });
}

Roots::Place Roots::place_of(const Path& path) const {
  return find(resolve(path), path, Place::kAbove).place;
}

bool Roots::contains(const Path& path) const {
  return find(resolve(path), path, Place::kInside).place == Place::kInside;
}

std::optional<std::string> Roots::root_of(const std::string& path) const {
  const Path real = is_s3_url(path) ? Path(S3Url::parse_folder(path).text()) : resolve(path);
  return find(real, path, Place::kInside).root;
}

// Any root's mount may hang, so their links are followed only as far as needed, the likeliest root's first.
Roots::Found Roots::find(const Path& real, const Path& given, Place enough) const {
  const std::string text = with_slash(real);
  // The start of a path without links has none either.
  for (const std::string& folder : folders_) {
    if (text.starts_with(folder)) return {Place::kInside, folder};
  }
  if (is_s3_url(text)) return {};
  const auto likeness = [&, asked = with_slash(given)](const std::string& folder) {
    const auto shared = [&](const std::string& path) {
      return std::ranges::mismatch(folder, path).in1 - folder.begin();
    };
    return std::pair(asked.starts_with(folder), std::max(shared(asked), shared(text)));
  };
  std::vector<std::string> folders = folders_;
  std::ranges::sort(folders, std::greater(), likeness);
  Place place = Place::kOutside;
  for (const std::string& folder : folders) {
    if (is_s3_url(folder)) continue;
    const DiskCall call(Storage::kInput);
    std::error_code broken;
    const std::string root = with_slash(std::filesystem::weakly_canonical(folder, broken));
    if (broken) continue;
    if (text.starts_with(root)) return {Place::kInside, folder};
    if (root.starts_with(text)) place = Place::kAbove;
    if (place == enough) break;
  }
  return {place};
}

File Roots::open(const Path& path) const {
  const DiskCall call(Storage::kInput);
  // O_PATH pins the file without opening it. The kernel then says where it lies, and opens that very one.
  const int pin_descriptor = ::open(path.c_str(), O_PATH | O_CLOEXEC);
  if (pin_descriptor < 0) refuse_unreadable(path);
  const File pin(pin_descriptor, path);
  const Path pinned = fmt::format("/proc/self/fd/{}", pin.descriptor());
  const Path real = std::filesystem::read_symlink(pinned);
  if (find(real, path, Place::kInside).place != Place::kInside) refuse(path);
  if (is_secret(real))
    fail(Fault::kBadInput, "{} is among a cluster's secrets, which no job may read; narrow the pattern",
         path.string());
  if (struct stat status{}; ::fstat(pin.descriptor(), &status) != 0 || !S_ISREG(status.st_mode))
    fail(Fault::kBadInput, "{} is not a regular file; narrow the pattern, or pipe it to submit",
         path.string());
  const int descriptor = ::open(pinned.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) refuse_unreadable(path);
  return {descriptor, path};
}

File Roots::open_named(const Path& path) const {
  if (!contains(path)) refuse(path);
  return open(path);
}

void Roots::check(const S3Url& url) const {
  const std::string text = S3Url::parse(url.text()).text();
  if (std::ranges::none_of(folders_, [&](const std::string& root) { return text.starts_with(root); }))
    refuse(text);
}

void Roots::refuse(const Path& path) const {
  fail(Fault::kBadInput,
       "{0} leads outside the node's {1} roots ({2}); use a place under them, or add one with --{1}-root",
       path.string(), kind_,
       folders_.empty() ? "there are none" : fmt::format("{}", fmt::join(folders_, ", ")));
}

void refuse_unreadable(const Path& path) {
  const int number = errno;
  // These are the node's trouble, not the file's, so another attempt may succeed.
  const bool passing = number == EMFILE || number == ENFILE || number == ENOMEM || number == EIO;
  fail(passing ? Fault::kDisk : Fault::kBadInput, "cannot read {}: {}", path.string(),
       describe_errno(number));
}

}  // namespace prefixsort
