#include "catalog/config/tokens.h"

#include "base/error.h"
#include "catalog/config/reloading.h"

namespace prefixsort {
namespace {

constexpr size_t kShortestToken = 16;

bool is_open_to_others(const Path& path) {
  using std::filesystem::perms;
  return exists(path) && (std::filesystem::status(path).permissions() &
                          (perms::group_all | perms::others_all)) != perms::none;
}

std::string check_token(const Path& path, std::string text) {
  text.erase(text.find_last_not_of(" \r\n") + 1);
  // The record of the last change holds the tokens too.
  for (const Path& holder : {path, path.parent_path() / "installed"})
    if (is_open_to_others(holder) && read_file(holder).find(text) != std::string::npos)
      fail(Fault::kFailed, "other users may read {}: run chmod -R go-rwx on its folder", holder.string());
  if (text.size() < kShortestToken)
    fail(Fault::kFailed, "the token in {} is too short: copy the cluster's secrets again", path.string());
  return text;
}

}  // namespace

TokenSource watch_tokens(const Path& file, bool required) {
  const std::vector<Path> paths = {file, file.string() + kNextEnding, file.string() + kOldEnding};
  const auto watched = std::make_shared<Reloading<std::vector<std::string>>>(paths, [=] {
    auto tokens = std::make_shared<std::vector<std::string>>();
    for (const Path& path : paths) {
      if (!(required && path == file) && !exists(path)) continue;
      std::string text = read_file(path);
      for (size_t end = 0; (end = text.find(kTokenSeparator)) != std::string::npos;
           text.erase(0, end + kTokenSeparator.size()))
        tokens->push_back(check_token(path, text.substr(0, end)));
      tokens->push_back(check_token(path, text));
    }
    return tokens;
  });
  return [watched] { return *watched->get(); };
}

}  // namespace prefixsort
