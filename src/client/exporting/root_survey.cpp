#include "client/exporting/root_survey.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

namespace prefixsort {

RootSurvey::RootSurvey(NodeWork& work, const pb::RootStep& step, const Filter& passes, NodeWork::Until until)
    : client_(work.client()), passes_(passes) {
  NodeWork::Test test;
  *test.request.mutable_root_step() = step;
  test.passes = [passes](NodeId node, const std::string& body) {
    return passes(node, parse<pb::RootView>(body));
  };
  has_enough_ = work.admit_by(test, until);
  for (NodeId node = 0; const Reply& reply : work.test_replies()) {
    if (reply.error) {
      errors_.push_back(*reply.error);
    } else {
      views_[node] = parse<pb::RootView>(reply.body);
    }
    ++node;
  }
  std::ranges::partition(errors_, [](const Error& error) { return error.fault() != Fault::kUnreachable; });
}

std::string RootSurvey::root() const {
  for (const auto& [node, view] : views_) {
    if (passes_(node, view)) return view.root();
  }
  if (views_.empty()) throw Error(errors_.at(0));
  return views_.begin()->second.root();
}

std::vector<std::string> RootSurvey::nodes(const Filter& filter) const {
  std::vector<std::string> names;
  for (const auto& [node, view] : views_) {
    if (filter(node, view)) names.push_back(client_.node_name(node));
  }
  return names;
}

std::string RootSurvey::name_nodes(const Filter& filter) const {
  const std::vector<std::string> names = nodes(filter);
  if (names.empty()) return "no node";
  const size_t shown = std::min<size_t>(names.size(), 8);
  const std::string text = fmt::to_string(fmt::join(std::span(names).first(shown), ", "));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

std::string RootSurvey::describe() const {
  std::string text = "It is on " + name_nodes(passes_);
  if (const Filter fails = std::not_fn(passes_); !nodes(fails).empty())
    text += ", and not on " + name_nodes(fails);
  if (!errors_.empty())
    text += fmt::format("; {} could not look ({})", errors_.size(), errors_.front().what());
  return text;
}

}  // namespace prefixsort
