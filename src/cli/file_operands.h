#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace prefixsort {

// Adds FILE..., with each word taken as it is. A usual list in CLI11 splits "[a,b]" in two, and once it has
// a word it refuses "--". A list that is always short of words does neither.
template <typename Name>
CLI::Option* add_file_operands(CLI::App& command, std::vector<Name>& names, const std::string& description) {
  constexpr int kEndless = CLI::detail::expected_max_vector_size;
  const auto take = [&names](const CLI::results_t& words) {
    names.assign(words.begin(), words.end());
    return true;
  };
  return command.add_option("files", CLI::callback_t(take), description)
      ->type_name("FILE")
      ->expected(kEndless, kEndless)
      ->take_all();
}

}  // namespace prefixsort
