// The JSON documents of the status pages, and the parts that they share.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "master/status/status_page.h"

namespace nyala::master {

using Json = nlohmann::json;

// Each is null if the request names something that does not exist.
Json BuildOverview(const PageInput& input);
Json BuildActivity(const PageInput& input);
Json BuildTableList(const PageInput& input);
Json BuildTable(const PageInput& input);
Json BuildProblemList(const PageInput& input);
Json BuildTablet(const PageInput& input);
Json BuildServerList(const PageInput& input);
Json BuildServer(const PageInput& input);

// The part of a list that the parameter `page` selects.
struct ListPage {
  static constexpr size_t kDefaultSize = 50;

  ListPage(const HttpRequest& request, size_t total_count, size_t page_size = kDefaultSize);

  // Sorts only as much as is needed to put the right elements at [first_index, end_index).
  template <typename Element, typename GetKey>
  void SortElements(std::vector<Element>& elements, GetKey get_key) const {
    const auto first = elements.begin() + static_cast<ptrdiff_t>(first_index);
    std::ranges::nth_element(elements, first, {}, get_key);
    std::ranges::partial_sort(first, elements.begin() + static_cast<ptrdiff_t>(end_index),
                              elements.end(), {}, get_key);
  }

  // Calls `describe_item` with each index of the page in turn.
  Json DescribeItems(absl::FunctionRef<Json(size_t)> describe_item) const;

  size_t total_count;
  size_t page_number;  // From 1.
  size_t first_index;
  size_t end_index;
};

// Those with a problem come first. The parameter `q` filters by name, or by address and state.
Json ListTables(const PageInput& input, size_t page_size);
Json ListServers(const PageInput& input, size_t page_size);

Json ListMasters(const MasterContext& context);
Json SummarizeTablet(const PageInput& input, TabletId tablet_id);
Json CountTabletsByCondition(const PageInput& input);
Json DescribeSurvey(const PageInput& input);  // Null without a survey.

bool IsServerDrained(const MasterContext& context, const ServerView& server);
const ServerView* FindRequestedServer(const MasterContext& context, const HttpRequest& request);

// The fields "state" and "severity", which selects the color.
Json DescribeState(const std::string& state, HealthState severity);

bool ContainsIgnoringCase(const std::string& text, const std::string& part);
std::string GetSearchText(const HttpRequest& request);
uint64_t ParseNumber(const std::string& text);  // Zero unless it is a decimal number.
std::string FormatId(uint64_t id);              // JavaScript's numbers cannot hold a random ID.

}  // namespace nyala::master
