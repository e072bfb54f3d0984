#include "http/cdx/pattern_syntax.h"

#include <boost/regex.hpp>
#include <map>

#include "base/ascii.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr std::string_view kNotAscii = R"(\x{80}-\x{10ffff})";

// All the syntax that is taken.
struct Tokens {
  boost::regex quantifier{R"(([*+?]|\{\d+(,\d*)?\})[?+]?)"};
  boost::regex flags{R"(\(\?(?=[is-])([is]*)(-[is]+)?([:)]))"};
  boost::regex structure{R"(\((?!\?)|\(\?([:=!>]|<[=!]|P?<\w+>)|[|^$]|\\[Az])"};
  boost::regex boundary{R"(\\[bB])"};
  boost::regex reference{R"(\\[1-9](?!\d)|\\k<\w+>|\(\?P=\w+\))"};
  boost::regex plain{R"([^\\\[({*+?]|\{(?![\d,])|\\Q(?!\\E).+?\\E)"};
  boost::regex set_start{R"(\[\^?\]?)"};
  boost::regex plain_in_set{R"((?!&&)[^\\\[])"};  // Java nests and intersects sets
  boost::regex escape{R"(\\([^0-9A-Za-z]|[afnrtdDwW]))"};
  boost::regex space{R"(\\[sS])"};
  boost::regex code_point{R"(\\(?|x([[:xdigit:]]{2})|u([[:xdigit:]]{4})))"};
  boost::regex category{R"(\\[pP]\{[LMNPSZ]\})"};
  boost::regex java_class{R"(\\([pP])\{(\w+)\})"};
};

const Tokens& tokens() {
  static const Tokens all;
  return all;
}

// PCRE2's own [:digit:] will not do: in 10.42, [\W[:digit:]] loses all characters above U+00FF.
std::string_view ranges_of_java_class(const std::string& name) {
  static const std::map<std::string_view, std::string_view> classes = {{"Alpha", "A-Za-z"},
                                                                       {"Alnum", "0-9A-Za-z"},
                                                                       {"ASCII", R"(\x00-\x7f)"},
                                                                       {"Blank", R"(\t-\t - )"},
                                                                       {"Cntrl", R"(\x00-\x1f\x7f-\x7f)"},
                                                                       {"Digit", "0-9"},
                                                                       {"Graph", "!-~"},
                                                                       {"Lower", "a-z"},
                                                                       {"Print", " -~"},
                                                                       {"Punct", R"(!-/:-@\[-`{-~)"},
                                                                       {"Space", R"(\t-\r - )"},
                                                                       {"Upper", "A-Z"},
                                                                       {"XDigit", "0-9A-Fa-f"}};
  if (!classes.contains(name)) fail(Fault::kUsage, "the class '{}' is not supported there", name);
  return classes.at(name);
}

class Translator {
 public:
  Translator(std::string_view expression, Dialect dialect)
      : rest_(expression), is_python_(dialect == Dialect::kPython) {}

  Translation run() {
    while (!rest_.empty()) {
      if (take_unrepeatable()) continue;
      take_atom();
      copy(tokens().quantifier);
    }
    if (ignores_case_) {
      // Python pairs Turkish letters with i. Java folds only ASCII, so not the long s or the Kelvin sign.
      unsure_ += is_python_ ? R"(\x{130}\x{131})" : R"(\x{17f}\x{212a})";
      if (has_non_ascii_ && !is_python_) unsure_ += kNotAscii;
      if (has_non_ascii_ && is_python_) fail(Fault::kUsage, "(?i) is supported only with ASCII letters");
    }
    if (!is_python_) unsure_ += R"(\x0b\f\r)";  // the two differ on which of these end a line
    return {out_, unsure_};
  }

 private:
  bool take_unrepeatable() {
    const bool is_first = out_.empty();
    if (copy(tokens().flags)) {
      if (is_python_ && !is_first && found_[3] == ")")
        fail(Fault::kUsage, "Python takes '{}' only at the start", found_.str());
      ignores_case_ |= found_.str(1).find('i') != std::string::npos;
    } else if (copy(tokens().boundary)) {
      if (is_python_) out_ += R"((?!\A\z))";  // neither matches in an empty text
      if (!is_python_) unsure_ += kNotAscii;  // Java's \b knows more letters than its \w
    } else if (take_prefix(rest_, R"(\Z)")) {
      out_ += is_python_ ? R"(\z)" : R"(\Z)";
    } else {
      return copy(tokens().structure);
    }
    return true;
  }

  void take_atom() {
    if (copy(tokens().plain) || copy(tokens().reference) || copy(tokens().category)) return;
    if (!copy(tokens().set_start)) return take_escape();
    while (!take_prefix(rest_, "]")) {
      if (rest_.empty()) fail(Fault::kUsage, "a [ is not closed");
      if (!copy(tokens().plain_in_set)) take_escape(true);
    }
    out_ += ']';
  }

  void take_escape(bool is_in_set = false) {
    if (take(tokens().code_point)) {
      out_ += fmt::format(R"(\x{{{}}})", found_.str(1));
      has_non_ascii_ |= std::stoi(found_.str(1), nullptr, 16) > 0x7f;
    } else if (take(tokens().java_class)) {
      const std::string_view ranges = ranges_of_java_class(found_.str(2));
      const bool is_negated = found_[1] == "P";
      if (is_in_set && (is_negated || out_.ends_with('-')))
        fail(Fault::kUsage, "'{}' is not supported there", found_.str());
      out_ += is_in_set ? std::string(ranges) : fmt::format("[{}{}]", is_negated ? "^" : "", ranges);
    } else if (copy(tokens().space)) {
      if (is_python_) unsure_ += R"(\x1c-\x1f\x{180e})";
    } else if (!copy(tokens().escape)) {
      fail(Fault::kUsage, "the syntax at '{}' is not supported", rest_);
    }
  }

  bool take(const boost::regex& token) {
    if (!boost::regex_search(rest_.begin(), rest_.end(), found_, token, boost::match_continuous))
      return false;
    has_non_ascii_ |=
        std::any_of(found_[0].first, found_[0].second, [](uint8_t byte) { return byte > 0x7f; });
    rest_ = {found_[0].second, rest_.end()};
    return true;
  }

  bool copy(const boost::regex& token) {
    if (!take(token)) return false;
    out_ += found_.str();
    return true;
  }

  std::string_view rest_;
  bool is_python_;
  boost::cmatch found_;
  std::string out_;
  std::string unsure_;
  bool ignores_case_ = false;
  bool has_non_ascii_ = false;
};

}  // namespace

Translation translate_to_pcre2(std::string_view expression, Dialect dialect) {
  return Translator(expression, dialect).run();
}

}  // namespace prefixsort
