#pragma once

#include <cstdlib>
#include <string>

#include "base/file.h"

namespace prefixsort {

// An empty folder that lasts as long as this does.
class TestFolder {
 public:
  TestFolder() {
    std::string name = std::filesystem::temp_directory_path() / "prefixsort-test-XXXXXX";
    path_ = std::filesystem::canonical(::mkdtemp(name.data()));
  }
  TestFolder(const TestFolder&) = delete;
  TestFolder& operator=(const TestFolder&) = delete;
  ~TestFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const Path& path() const { return path_; }
  Path new_path() { return path_ / std::to_string(++last_name_); }

 private:
  Path path_;
  unsigned last_name_ = 0;
};

}  // namespace prefixsort
