package io.isoproof.run.schedule;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.PartitionShape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A fault without its time. It needs no {@link FaultType}, so a history opens without the plugin.
 *
 * @param kind the name of its type
 * @param parameters the value of each of the type's parameters
 * @param targets process names; empty until {@code selector} is resolved
 * @param cluster the number of the targets' cluster, from 1. It is 0 for other roles than the
 *     database, in a run with one cluster, and for a test file's fault that every cluster gets.
 * @param firstClusterIndex in a cell's schedule, the run-wide index of the cell's first cluster
 */
public record FaultSpecification(
    String kind,
    FaultEffect effect,
    Map<String, String> parameters,
    TargetRole role,
    TargetSelector selector,
    List<String> targets,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int cluster,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int firstClusterIndex) {

  /** The stored form. Earlier releases wrote no effect, and a field for each parameter. */
  record Stored(
      String kind,
      @Nullable FaultEffect effect,
      @Nullable Map<String, String> parameters,
      TargetRole role,
      TargetSelector selector,
      List<String> targets,
      int cluster,
      int firstClusterIndex,
      @Nullable String shape,
      int lossPercent,
      long offsetMillis) {}

  public FaultSpecification {
    parameters = parameters.size() > 1 ? new TreeMap<>(parameters) : Map.copyOf(parameters);
  }

  /** Creates a specification with the type's default parameters. */
  public FaultSpecification(FaultType type, TargetRole role, TargetSelector selector) {
    this(
        type.getName(),
        type.getEffect(),
        type.getParameters().stream()
            .collect(Collectors.toMap(FaultParameter::name, FaultParameter::formatDefaultValue)),
        role,
        selector,
        List.of(),
        0,
        0);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static FaultSpecification readStored(Stored stored) {
    FaultEffect effect = stored.effect();
    return new FaultSpecification(
        stored.kind().intern(),
        effect != null
            ? effect
            : FaultTypes.findBuiltInType(stored.kind()).orElseThrow().getEffect(),
        effect != null
            ? requireNonNullElse(stored.parameters(), Map.of())
            : ReleasedParameters.convertFields(
                stored.kind(), stored.shape(), stored.lossPercent(), stored.offsetMillis()),
        stored.role(),
        stored.selector(),
        stored.targets(),
        stored.cluster(),
        stored.firstClusterIndex());
  }

  public FaultSpecification withTargets(TargetSelector newSelector, List<String> newTargets) {
    return new FaultSpecification(
        kind, effect, parameters, role, newSelector, newTargets, cluster, firstClusterIndex);
  }

  public FaultSpecification withParameters(Map<String, String> newParameters) {
    return new FaultSpecification(
        kind, effect, newParameters, role, selector, targets, cluster, firstClusterIndex);
  }

  public FaultSpecification withCluster(int number) {
    return new FaultSpecification(
        kind, effect, parameters, role, selector, targets, number, firstClusterIndex);
  }

  /** Returns this fault in one of several clusters, with the run-wide names of its targets. */
  FaultSpecification assignToCluster(int clusterIndex, int firstIndex) {
    return new FaultSpecification(
        kind,
        effect,
        parameters,
        role,
        selector,
        targets.stream().map(ClusterNames.formatName(clusterIndex)::concat).toList(),
        clusterIndex + 1,
        firstIndex);
  }

  /** Returns the targets of a scheduled fault as a test file names them, without their cluster. */
  public List<String> listUnqualifiedTargets() {
    int prefixLength = cluster == 0 ? 0 : ClusterNames.formatName(cluster - 1).length();
    return targets.stream().map(name -> name.substring(prefixLength)).toList();
  }

  public boolean hasType(FaultType type) {
    return kind.equals(type.getName());
  }

  public boolean impairsLinks() {
    return effect == FaultEffect.IMPAIRS_LINKS;
  }

  public boolean removesNodes() {
    return effect == FaultEffect.REMOVES_NODE;
  }

  /** Returns whether this fault impairs the links of database nodes. */
  public boolean affectsNodeLinks() {
    return role == TargetRole.DATABASE && impairsLinks();
  }

  /** Returns the shape of a fault on links, or empty if it affects all links of its targets. */
  public Optional<PartitionShape> findShape() {
    return impairsLinks() ? PartitionShape.findShape(parameters) : Optional.empty();
  }

  /** Returns whether the fault's links are those among its targets. */
  public boolean dividesTargets() {
    return findShape().filter(PartitionShape::dividesTargets).isPresent();
  }

  /** Returns whether the fault's links are those between the clients and its targets. */
  public boolean affectsClientLinks() {
    return findShape().orElse(null) == PartitionShape.CLIENTS;
  }

  /** Returns whether the fault cuts worker processes from the recorders or from nodes. */
  public boolean cutsWorkers() {
    return (impairsLinks() && role == TargetRole.WORKER) || affectsClientLinks();
  }

  /** Returns the index of the targets' cluster among those of its cell. */
  public int computeClusterIndex() {
    return Math.max(0, cluster - 1 - firstClusterIndex);
  }

  /** Returns a short description, such as {@code partition (isolate) n2 [primaries]}. */
  public String formatDescription() {
    int shownCount = Math.min(targets.size(), 9);
    return kind
        + (parameters.isEmpty() ? "" : " (" + formatParameters() + ")")
        + (role == TargetRole.AGENT ? " agent " : " ")
        + String.join(",", targets.subList(0, shownCount))
        + (shownCount < targets.size() ? " and " + (targets.size() - shownCount) + " more" : "")
        + (selector.dependsOnPrimaries() ? " [" + selector + "]" : "");
  }

  /** A lone parameter needs no name, unless its value is a number without a unit. */
  private String formatParameters() {
    return parameters.entrySet().stream()
        .map(
            entry ->
                parameters.size() == 1 && !entry.getValue().matches("-?[0-9]+")
                    ? entry.getValue()
                    : entry.getKey() + " " + entry.getValue())
        .collect(Collectors.joining(", "));
  }
}
