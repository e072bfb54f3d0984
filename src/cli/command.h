#pragma once

#include <CLI/CLI.hpp>

namespace prefixsort {

// Each file in this folder defines one of these to add its command. The command's callback does the
// work and reports failure by throwing an Error: kUsage exits with 2, any other with 1.
struct Command {
  using Define = void (*)(CLI::App& program);
  explicit Command(Define define) noexcept;
};

}  // namespace prefixsort
