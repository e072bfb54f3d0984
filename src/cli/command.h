#pragma once

#include <CLI/CLI.hpp>
#include <string_view>

namespace prefixsort {

// Each file in this folder defines one of these to add its command. The command's callback does the
// work and reports failure by throwing an Error: kUsage exits with 2, any other with 1.
struct Command {
  using Define = void (*)(CLI::App& program);
  // Defining all commands takes as long as a small sort. One that gives its `name` starts without the others.
  explicit Command(Define define, std::string_view name = {}) noexcept;
};

}  // namespace prefixsort
