#include "cli/arguments.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace prefixsort {
namespace {

std::string name_in(const std::string& word) {
  return word.starts_with("--") ? word.substr(0, word.find('=')) : word;
}

const CLI::Option* find_option(const CLI::App& command, const std::string& word) {
  return word.size() > 1 && word[0] == '-' ? command.get_option_no_throw(name_in(word)) : nullptr;
}

bool takes_value(const CLI::Option* option) {
  return option != nullptr && option->get_items_expected_max() > 0;
}

// In "-uo", the next word belongs to -o. In "-uofile", it belongs to none.
std::string last_of_bundle(const CLI::App& command, const std::string& word) {
  if (!word.starts_with('-') || word.starts_with("--")) return word;
  for (size_t at = 1; at < word.size(); ++at) {
    if (const std::string one{'-', word[at]}; takes_value(find_option(command, one)))
      return at + 1 == word.size() ? one : word;
  }
  return word;
}

// An empty path, number or guard comes from a variable that a script has not set, and would pass for none.
void check_empty_value(const CLI::Option& option, const std::string& name) {
  const std::string type = option.get_type_name();
  if (type != "KEY" && type != "P" && type != "TEXT")
    fail(Fault::kUsage, "{} is empty; give it a value, or leave it out", name);
}

}  // namespace

std::vector<std::string> spell_out(const CLI::App& program, std::span<char*> words) {
  std::vector<std::string> spelt;
  const CLI::App* command = &program;
  size_t at = 0;
  for (; at < words.size() && std::string_view(words[at]) != "--"; ++at) {
    const std::string word = words[at];
    // CLI11 would take this word for the end of the command, and so leave a file out without a word.
    if (word == "++") fail(Fault::kUsage, "write a file named ++ as ./++");
    const auto is_named = [&](const CLI::App* one) { return one->get_name() == word; };
    if (const auto named = command->get_subcommands(is_named); !named.empty()) command = named.front();
    const std::string last = last_of_bundle(*command, word);
    const std::string name = name_in(last);
    const CLI::Option* option = find_option(*command, last);
    if (option != nullptr && word == name + "=") {
      if (!takes_value(option)) fail(Fault::kUsage, "{} takes no value; leave out the =", name);
      check_empty_value(*option, name);
      spelt.insert(spelt.end(), {name, ""});
      continue;
    }
    spelt.push_back(word);
    if (!takes_value(option) || last != name || at + 1 == words.size()) continue;
    const std::string value = words[++at];
    if (value.empty()) check_empty_value(*option, name);
    if (find_option(*command, value) != nullptr) {
      fail(Fault::kUsage, "{0} has no value, since {1} is an option; if that is the value, write {2}={1}",
           name, value, option->get_name());
    }
    spelt.push_back(value);
  }
  spelt.insert(spelt.end(), words.begin() + static_cast<ptrdiff_t>(at), words.end());
  std::ranges::reverse(spelt);
  return spelt;
}

CLI::Validator decimal(uint64_t least, uint64_t most) {
  const auto check = [=](std::string& text) {
    uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    if (error != std::errc() || *end != '\0' || number < least || number > most)
      return fmt::format("'{}' is not a number from {} to {}", text, least, most);
    text = std::to_string(number);
    return std::string();
  };
  return {check, ""};
}

}  // namespace prefixsort
